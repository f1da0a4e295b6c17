# `feed` gave a message about a UE to a later association

Found by reading, as a lead of 3.1.0, and by the outside test of the connectors (connect-4). Status: mended.

**How it showed.** Downlink for a radio node that had gone was set aside as `unsent`. `feed --all` sent it on the node's next association, where its identifiers were free for other subscribers. Uplink reached the core in the same way.

**Cause.** Only an association that had been *reset* refused such messages, and only those for the program.

**Fix.** `feed` refuses each NGAP or S1AP message that has a UE's identifiers or belongs to a Reset, feeds the others, and fails. It knows them by the payload protocol or the well-known port. That covers a pool's messages too.

**Rejected.** To allow it on the same association under `--on-succession keep`. The UE's connection may have ended meanwhile, and nothing shows that.

**What is left.** On another port and without a payload protocol, only `--replay` names the protocol, and `feed` does not know that option. `AboutUe.KnownBugMessageWithNeither*` shows that.

**Cost.** Such messages can only be exported or dropped.

**Test.** `test_a_message_about_a_ue_is_not_fed_to_a_later_association`.
