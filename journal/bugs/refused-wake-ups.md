# Refused objects delayed the alarms of others

An independent test of the core, by a model, found it. After a rollback of the jar, 500 objects with a newer schema version had a due alarm. The alarm
of a healthy, released object had not fired 100 s after its time.

A wake-up held one of 64 slots while its call was retried for 30 s, and every scan queued the failed entries again.

A call now gives up its slot after 1 s. An entry whose call has failed goes to a second queue, where a slot is held for up to 5 s, so no first attempt
waits behind it. Each 64 refused objects still delay later alarms by 1 s, once. The cost: up to about 1,900 first attempts and 400 retries are in
progress instead of 64. A scan still ends at 16,384 taken entries, so that many refused objects on one node still block later entries.

`WakeUpStarvationTest` fails without the fix. On a real node with the 500 objects, the alarm now fired 8 s after its time.
