# A late write undid a pin or a retention that had been confirmed

**How it showed** In the simulator, `unpin` timed out, and the operator pinned the batch again. That was confirmed. Then the first command's write landed, and the batch went for good. The same happened to a short `retention --keep` that was taken back.

**Cause** A command that changed nothing made no edition. So the next number stayed free for the earlier write.

**Fix** Each of the operator's commands gets an edition, even if it changes nothing.

**Test** The scenarios `a_late_write_undoes_no_later_pin` and `a_late_write_undoes_no_later_retention`.
