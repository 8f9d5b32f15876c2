# An auditor on a copy of another's folder cosigned batches that it never replayed

**Found by** a model that tested with simulator seeds as leads.

**How it showed.** Started on another follower's `data/`, an auditor cosigned batch 3 though its own replay began at 8.

**Cause.** Nothing said whose the accepted headers were.

**Fix.** A follower writes its name to `data/owner`. An auditor halts on a folder that names another member.

**Test.** `crates/follower/tests/auditor/damage.rs`: `a_copy_of_another_followers_folder_is_refused`.

**Cost.** A folder that only an earlier release has run names nobody, so the first member to start on it owns it.
