# Salvage misplaced pins, and forgot connections and hooks

- **Found by** an independent test on real processes.
- **Symptom.** A salvaged pin named a position that did not exist. A connection whose `onOpen` was salvaged never got `onClose` or `onConnectionLost`. By reading, a lost `onClose`, `onRestore` or `onMigrate` applied although such a hook had run again.
- **Cause.** The replay copied the pin table unchanged, and ignored the system keys of connections and hooks.
- **Fix.** A pin moves to the new position of its write. The marks of connections are replayed. A hook whose system key the history has removed since the loss is a repeat.
- **Test.** `SalvagedAlarmAndPinTest.movesASalvagedPinToTheNewPositionOfItsWrite`, `LostConnectionTest`.
