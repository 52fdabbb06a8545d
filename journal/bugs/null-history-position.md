# Reading the state at a null position ended every node

**Found** by an independent test of the object API, by a model. A handler called `readStateAt(getPins().get(name))` with an unknown name.

**Cause.** The argument was first used on the shard, after the handler. The gateway repeated the GET at each next owner.

**Fix.** The call checks its argument inside the handler. `broadcastExcept` likewise checks the id of a connection that the application has implemented.

**Cost.** None.

**Test.** `EdgeValuePropertyTest.survivesEveryMethodOfTheApi`, which finds the methods by reflection.
