//! The echo: the newest slot of a folder anchor, named in memory, which no snapshot of a disk puts back.
//!
//! The nodes do not run this yet. `journal/echo.md` has the design. The model leaves out Raft and the
//! witnesses, which is the worst case: every disk goes back with the folder, and nobody else can be reached.
//! A node may be killed or paused between any two steps.

mod steps;
mod world;

use stateright::{Model, Property};

use self::steps::Step;
use self::world::{Kind, World};
use crate::{assert_breaks, assert_keeps_every_promise};

const ONE_HEADER_IN_A_BOOT: &str = "no batch that was signed since the boot gets a second header";
const ONE_HEADER_IF_TOLD: &str = "no batch that the exchange was told of gets a second header";
const ONE_HEADER: &str = "no batch gets a second header";
const REJECTION_STANDS: &str = "a submit that was called rejected is never saved";
const NO_WAIT: &str = "the echo is there until memory is lost";
const NO_HALT: &str = "a node halts only if the folder was put back";
const GOES_ON: &str = "a batch is released after the operator's word";
const HALTS: &str = "a node halts on a folder that was put back";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Whole,
    // Each of the rest is `Whole` with one mistake.
    MissingEchoPasses,
    /// A node that finds no echo makes it again.
    RemakesEcho,
    ReleasesFirst,
    RaisesBeforeWriting,
    /// Only a slot's writer raises the echo.
    ReadersDoNotRaise,
    /// The echo is set to the node's slot, whatever it has become meanwhile.
    Overwrites,
    /// Any slot with the echo's number will do.
    ComparesNumbers,
    /// The node's own slot is not read again, after the echo's.
    OwnSlotIsNotReadAgain,
    /// An echo that the folder does not name is ignored.
    ComparesOnlyItsOwn,
    /// Any echo will do, whether or not the folder names it.
    EchoHasNoId,
    /// A node that may release nothing still anchors results.
    WritesUnchecked,
    WordHasNoId,
    /// The word is taken though another node finds the echo.
    WordAsksOneNode,
    TicketsOutliveTheWord,
}

/// How much may happen. Any node may also be killed at any time.
#[derive(Clone, Copy, Debug)]
struct Setting {
    slots: usize,
    faults: u8,
    kinds: &'static [Kind],
    /// Whether the exchange hears of what is released.
    told: &'static [bool],
    /// The operator gives the last saved header, and not only its id.
    is_header_in_the_word: bool,
    /// If not, each node has memory of its own, as containers have by default.
    is_memory_shared: bool,
    /// The folder goes back under nodes that run. Otherwise they stop for it.
    has_live_put_backs: bool,
    /// The echo may be removed under nodes that run, as at a logout.
    has_removals: bool,
    /// A disk may return to what it had before it was put back.
    has_put_forwards: bool,
    /// A snapshot may have the machine's memory too.
    has_memory_snapshots: bool,
    /// No rule can keep that promise.
    promises_one_header: bool,
}

const STOPPED: Setting = Setting {
    slots: 3,
    faults: 2,
    kinds: &[Kind::Batch],
    told: &[true],
    is_header_in_the_word: false,
    is_memory_shared: true,
    has_live_put_backs: false,
    has_removals: true,
    has_put_forwards: false,
    has_memory_snapshots: false,
    promises_one_header: false,
};
const REJECTIONS: Setting = Setting { kinds: &[Kind::Rejection, Kind::LateSubmit], ..STOPPED };
const LIVE: Setting = Setting {
    has_live_put_backs: true,
    has_removals: false,
    is_header_in_the_word: true,
    ..STOPPED
};
const APART: Setting = Setting { is_memory_shared: false, ..STOPPED };
const UNHEARD: Setting = Setting { told: &[false], ..STOPPED };
const UNDONE: Setting =
    Setting { has_put_forwards: true, has_removals: false, is_header_in_the_word: true, ..STOPPED };
const SETTINGS: [Setting; 6] = [STOPPED, REJECTIONS, LIVE, APART, UNHEARD, UNDONE];

#[derive(Debug)]
struct Echoing(Rule, Setting);

impl Model for Echoing {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::founded()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        self.possible_steps(world, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step)?;
        // Nodes that share their memory are alike.
        if self.1.is_memory_shared {
            world.nodes.sort();
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HEADER_IN_A_BOOT, |_, world: &World| {
                world.overwritten.is_none_or(|first| !first.is_of_this_boot)
            }),
            Property::always(ONE_HEADER_IF_TOLD, |_, world: &World| {
                world.overwritten.is_none_or(|first| !first.is_told)
            }),
            Property::always(ONE_HEADER, |Self(_, setting), world: &World| {
                !setting.promises_one_header || world.overwritten.is_none()
            }),
            Property::always(REJECTION_STANDS, |_, world: &World| !world.has_saved_the_rejected),
            Property::always(NO_WAIT, |_, world: &World| {
                world.has_lost_memory || world.finds_named_echo(0)
            }),
            Property::always(NO_HALT, |_, world: &World| world.was_put_back || !world.has_halted()),
            Property::sometimes(GOES_ON, |_, world: &World| world.has_released_after_a_word()),
            Property::sometimes(HALTS, |_, world: &World| world.has_halted()),
        ]
    }
}

#[test]
fn the_echo_keeps_every_promise_through_kills_reboots_and_put_backs() {
    for setting in SETTINGS {
        assert_keeps_every_promise(Echoing(Rule::Whole, setting));
    }
}

#[test]
#[ignore = "it takes minutes"]
fn the_echo_keeps_every_promise_with_a_fault_or_a_slot_more_whichever_answers_are_lost() {
    for setting in SETTINGS {
        let setting = Setting { told: &[false, true], ..setting };
        assert_keeps_every_promise(Echoing(Rule::Whole, within(3, 3, setting)));
        assert_keeps_every_promise(Echoing(Rule::Whole, within(4, 2, setting)));
    }
}

fn within(slots: usize, faults: u8, setting: Setting) -> Setting {
    Setting { slots, faults, ..setting }
}

#[test]
fn each_mistake_breaks_a_promise() {
    for (rule, setting, promise) in [
        (Rule::MissingEchoPasses, within(2, 2, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::RemakesEcho, within(2, 2, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::ReleasesFirst, within(2, 1, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::RaisesBeforeWriting, within(1, 0, STOPPED), NO_HALT),
        (Rule::ReadersDoNotRaise, within(2, 1, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::Overwrites, within(3, 1, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::ComparesNumbers, within(2, 1, LIVE), ONE_HEADER_IF_TOLD),
        (Rule::OwnSlotIsNotReadAgain, within(2, 1, LIVE), ONE_HEADER_IF_TOLD),
        (Rule::ComparesOnlyItsOwn, within(4, 2, UNHEARD), ONE_HEADER_IN_A_BOOT),
        (Rule::EchoHasNoId, within(3, 2, APART), ONE_HEADER_IF_TOLD),
        (Rule::WritesUnchecked, within(3, 2, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::WordHasNoId, within(3, 2, STOPPED), ONE_HEADER_IF_TOLD),
        (Rule::WordAsksOneNode, within(3, 1, APART), ONE_HEADER_IF_TOLD),
        (Rule::TicketsOutliveTheWord, within(3, 2, REJECTIONS), REJECTION_STANDS),
    ] {
        assert_breaks(Echoing(rule, setting), promise);
    }
}

/// Only witnesses can stop these.
#[test]
fn four_histories_still_sign_twice() {
    let by_id = |setting| Setting { is_header_in_the_word: false, ..setting };
    for (setting, promise) in [
        (Setting { has_memory_snapshots: true, ..within(2, 1, STOPPED) }, ONE_HEADER_IF_TOLD),
        // The answer `saved` is lost, and then the machine is put back and reboots.
        (Setting { promises_one_header: true, ..within(3, 2, UNHEARD) }, ONE_HEADER),
        // In these two the folder has the last saved id with another header, and then the machine reboots.
        (by_id(within(3, 2, LIVE)), ONE_HEADER_IF_TOLD),
        (by_id(within(3, 3, UNDONE)), ONE_HEADER_IF_TOLD),
    ] {
        assert_breaks(Echoing(Rule::Whole, setting), promise);
    }
}
