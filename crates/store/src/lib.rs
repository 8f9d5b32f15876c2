//! A ledger's history as objects in a store. `journal/store-layout.md` has the
//! layout's reasons and arithmetic.
//!
//! Each batch is written as it is published. *Blocks* then hold the changes of fixed spans of
//! batches by path, and *snapshots* hold every entry at one batch. Both are *layers*. The entries
//! under any prefix at any batch are a snapshot's, with the blocks since laid over them.
//!
//! Objects are written once, so any number of writers is safe. A caller passes in a header that it
//! trusts, and gets only what that header binds.
//!
//! | Subject | Modules |
//! |---|---|
//! | The way in | `history`, `reach`, `listing`, `search` |
//! | A second store | `copying` |
//! | Where things are | `spacing`, `spans`, `prefix`, `names` |
//! | Their bytes | `checksum`, `front`, `versions`, `part`, `stretch` |
//! | Writing and reading each kind | `store`, `pacing`, `batches`, `layers`, `cells`, `headers`, `documents`, `cosignatures`, `coverage`, `evidence`, `traces` |
//! | The past | `changes`, `snapshots`, `packing`, `merging`, `block_check`, `unpacking`, `entries`, `presence`, `remembered`, `past_batch`, `proving`, `batch_file` |
//! | Statements | `listed_changes`, `period_file`, `dates` |
//! | What may go | `marks`, `retention`, `sweep`, `reserve` |
//! | Tending a store | `owner`, `verifying`, `keeper`, `crew`, `sharing` |

mod batch_file;
mod batches;
mod block_check;
mod cells;
mod changes;
mod checksum;
mod copying;
mod cosignatures;
mod coverage;
mod crew;
mod dates;
mod documents;
mod entries;
mod error;
mod evidence;
mod front;
mod headers;
mod history;
mod keeper;
mod layers;
mod levels;
mod listed_changes;
mod listing;
mod marks;
mod merging;
mod names;
mod owner;
mod pacing;
mod packing;
mod part;
mod past_batch;
mod period_file;
mod prefix;
mod presence;
mod proving;
mod reach;
mod remembered;
mod reserve;
mod retention;
mod search;
mod sharing;
mod snapshots;
mod spacing;
mod spans;
mod store;
mod stretch;
mod sweep;
mod traces;
mod unpacking;
mod verifying;
mod versions;

pub use batch_file::{BatchFile, FillError, Layout};
pub use batches::BatchObject;
pub use cells::{MAX_DEPTH as MAX_CELL_DEPTH, cell_depth};
pub use copying::{BackupEditions, BackupFaults, Copied, Copier, CopyRetention, Unmended};
pub use cosignatures::{Cosigned, cosignature_pack_name};
pub use coverage::{CosignedRun, Cosigner, Coverage};
pub use error::{HistoryError, is_sound};
pub use evidence::EvidenceFile;
pub use front::{Front, SliceNote};
pub use history::{History, Kept, Promised};
pub use keeper::{Helper, Keeper, KeeperSettings};
pub use listed_changes::Lines;
pub use names::{COPIES, Document, Layer, Life, Name, Traced};
pub use owner::Owner;
pub use pacing::{Pace, Paced};
pub use past_batch::{Cell, PastBatch};
pub use period_file::{PeriodFile, PeriodOrder};
pub use prefix::Prefix;
pub use proving::Proven;
pub use reach::UPLOADS_AT_ONCE;
pub use reserve::Spending;
pub use retention::{Command, Policy, Refusal, Term};
pub use search::last_where;
pub use sharing::{Made, Share};
pub use snapshots::{Snapshot, WrittenPart};
pub use spacing::Spacing;
pub use spans::{Level, Run, Span};
pub use store::HistoryStore;
pub use sweep::{Sweeper, Swept};
pub use unpacking::Unpacked;
pub use verifying::{Fault, Verified};
pub use versions::Version;
