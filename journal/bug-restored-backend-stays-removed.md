# A backend that was put back in the file stayed removed

Found by the outside test of the connectors in 3.1.0: connect-6.

**How it showed.** A typing error in `backends` was mended 2 s after the reload. The pool then refused every peer until `backends resume`.

**Cause.** To leave the file was stored as the operator's `remove` is, and that outlasts reloads. The record went only with the backend's last peer.

**Fix.** The record says that the backend has left the file, and such a backend serves again when it is back.

**Test.** `Bridges.BackendThatIsPutBackInTheFile*`, `Bridges.OperatorsRemovalOutlastsAReload`, and `restored_backend_stays_removed.py`.

**Cost.** None known.
