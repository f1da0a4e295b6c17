# One pair's set-aside messages were passed to another

Found by the outside test of the connectors (connect-11). Status: mended.

**How it showed.** A host ran programs of two pairs, whose applications had one name. Of 1,500 messages that waited in the local file, 593 went to the other pair's list.

**Cause.** The file is named after the application alone, and its rows did not say whose they were.

**Fix.** Each row names its pair and application, in a column that was unused, and a sidecar passes on only its own. `hitless exec aside` refuses to print several owners' messages together.

**Rejected.** A file for each pair. Two programs can still be given one `--aside`, and the old file would have to be read as well.

**What is left.** Rows that 3.0.0 has written name no owner, and go to the first sidecar that looks. A sidecar of 3.0.0 takes all rows.

**Tests.** `test_what_waits_in_a_file_is_not_passed_to_another_pair` and `AsideTest.EachOwnerSees*`.
