# The approver signed rows that came after they read the file

**Found by** the tester who followed up suspicions, a model.

**Symptom.** A standby cut a third event under the same id, and replaced the file that the approver had read. The printed command then approved it. The same on Apache Kafka 4.4.0.

**Cause.** Every batch that waited was written to one name.

**Fix.** The name has the id and 128 bits of the SHA-256 of the file's bytes, so other rows get another file.

**Test.** `the_printed_command_approves_the_rows_that_its_file_had_then`.

**Cost.** The files stay until somebody deletes them, and a script must take the name from the message.
