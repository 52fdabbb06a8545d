# A GET made its object loop without end

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A GET called its own object, whose `onCall` threw. The object failed about 600 handlers a second, also after the client had left.
- **Cause.** The throw discarded the instance, and a GET that loses its continuation ran again without a bound.
- **Fix.** After 16 restarts the GET gets the call's error, or `unavailable`.
- **Cost.** None.
- **Test.** `RefusalTest.endsAReadWhoseOwnCallAlwaysDiscardsTheInstance`.
