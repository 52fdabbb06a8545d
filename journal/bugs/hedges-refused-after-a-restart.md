# Hedges were refused for 30 s after a restart of all nodes

- **Found by** an independent test that paused a node 6 s after such a restart.
- **Symptom.** Its clients' writes took 20 s instead of 5.
- **Cause.** For the whole hold, each node refused every hedge for an object that was not in its hints.
- **Fix.** It refuses them only while every member that it has listed serves. The case took 3.7 s, and 8.9 s with the pause 0.5 s after readiness.
- **Rejected.** Admitting hedges once other objects' sockets are admitted: on starved nodes objects start up to 20 s later, and a hedge that wins stays on the wrong node.
- **Cost.** While a member is missing, a hedge may win on the wrong node. Not measured on 60 machines.
- **A node that is silent only for its clients** still counts as serving. Hedges are therefore now refused only while a held socket of this node has waited 1.5 s or more, which is the evidence that objects start slowly. An admitted hedge that waits is such a socket too. Not measured on 60 machines either.
- **Other standbys** were refused too, as an independent test found: `readMirror` at a position took 21 s after a restart. A standby is now admitted if its object has another held socket on this node.
- **Tests.** `SocketAdmissionTest.admitsHedgesForOtherObjectsOnlyWhileAPeerIsMissing` and `admitsLateHedgesWhileAllPeersServe`.
