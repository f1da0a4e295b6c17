# A transcript missed seven turns that a session can take

Found by the second outside test of the clients, with osmo-stp and with Go programs that speak NGAP. Each took only a planned restart.

| what had happened | at the restart | cause | fix |
| --- | --- | --- | --- |
| A deregistration was refused. | The ASP was aborted, and 50 of 50 messages lost. | Its results were not read, so it erased the registration. | It undoes only the keys that it is granted for. |
| An ASP repeated its registration. | The same. | The second went behind the ASP Active that needed it. | A step that repeats the last word on its keys takes that one's place. |
| An NGAP request drew an Error Indication. | Every successor answered it again. A faulty NG Setup was replayed in place of the good one. | It stayed unanswered for good. | An Error Indication rejects it, as M3UA's Error does. |
| A new NG Setup followed the AMF's update. | The old update was replayed first. | An opening erased only its own party's steps. | It erases the other's too, unless that has opened a session of its own. |
| A gNB had a second association, which begins with an update. | It was refused, if read before the first one's NG Setup. | Replays ran side by side. | One with no opening waits for the older ones that have one. |
| Two NGAP updates each added a TNL association. | Only the second was replayed. | Every element was taken to replace its earlier value. | The changes of that list are all kept, in their order. |
| A DUNA followed a DAVA. | The ASP was replayed the DAVA alone. | The first two announcements were kept, whatever came later. | A later word on the same keys removes one. |

**Not taken.** To let any step take the place of one that it covers would put an NGAP update ahead of another that it overrides.

**Tests.** `Succession.DeregistrationUndoes*`, `*RepeatedRegistration*`, `*NgapRequestThatDrew*`, `*NewNgSetupErases*`, `*NgapUpdatesThatChangeAList*`, `*AspIsReplayedNoAnnouncement*`, and `test_a_nodes_second_ngap_association*`. Each failed before its fix.

**Cost.** A second association's replay comes a few milliseconds later.
