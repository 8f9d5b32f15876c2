//! One machine with two ledger nodes, and what the outside has heard from it.

/// A slot, by the order in which it was written. It stands for the hash of its bytes.
pub type SlotId = u8;
/// It stands for a random number.
pub type EchoId = u8;

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub enum Kind {
    /// The founding, or the operator's word.
    Marker,
    Batch,
    /// Of the one submit that is still on its way, with a ticket from the founding.
    Rejection,
    /// That submit is saved.
    LateSubmit,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub struct Slot {
    pub kind: Kind,
    pub echo: EchoId,
    /// The slot that its writer took for the one before.
    pub follows: Option<SlotId>,
    /// The one that the folder had there. A claim asks only that there is one.
    pub lies_after: Option<SlotId>,
}

/// One empty file, whose name has both.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Echo {
    pub id: EchoId,
    pub slot: SlotId,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    #[default]
    Started,
    Halted,
    /// It has written or read that slot.
    Holds {
        own: SlotId,
        raises: bool,
    },
    Listed {
        own: SlotId,
        echoes: Vec<Echo>,
    },
    /// It has found every echo's slot in the folder.
    Compared {
        own: SlotId,
        echo: Echo,
    },
    /// And then its own.
    Confirmed {
        own: SlotId,
        echo: Echo,
    },
    Raised {
        own: SlotId,
    },
    /// It has released that slot, and may write the next.
    Level {
        own: SlotId,
    },
    /// The operator's word holds for a folder that ends there.
    Told {
        last: SlotId,
    },
    MadeEcho {
        last: SlotId,
        id: EchoId,
    },
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub struct Header {
    pub slot: SlotId,
    /// Whether the exchange heard `saved`.
    pub is_told: bool,
    pub is_of_this_boot: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
pub struct World {
    /// All that were ever written.
    pub slots: Vec<Slot>,
    /// The folder's last slot.
    pub folder: SlotId,
    /// What that was before the last put-back.
    pub abandoned: Option<SlotId>,
    /// By node. If they share their memory, only the first is used.
    pub memory: [Vec<Echo>; 2],
    pub nodes: [Node; 2],
    /// By batch, whose id is its number.
    pub signed: Vec<Header>,
    pub is_rejection_told: bool,
    pub faults: u8,
    // The rest only records what has happened.
    pub overwritten: Option<Header>,
    pub has_saved_the_rejected: bool,
    pub has_lost_memory: bool,
    pub has_had_a_removal: bool,
    pub was_put_back: bool,
}

impl World {
    pub fn founded() -> Self {
        let founding = Slot { kind: Kind::Marker, echo: 0, follows: None, lies_after: None };
        let memory = [vec![Echo { id: 0, slot: 0 }], Vec::new()];
        Self { slots: vec![founding], memory, ..Self::default() }
    }

    pub fn slot(&self, id: SlotId) -> Slot {
        self.slots[usize::from(id)]
    }

    /// Newest first.
    pub fn in_folder(&self) -> impl Iterator<Item = SlotId> {
        std::iter::successors(Some(self.folder), |id| self.slot(*id).lies_after)
    }

    pub fn folder_has(&self, slot: SlotId) -> bool {
        self.in_folder().any(|it| it == slot)
    }

    /// What a node releases with `last`, newest first.
    pub fn history(&self, last: SlotId) -> impl Iterator<Item = SlotId> {
        std::iter::successors(Some(last), |id| self.slot(*id).follows)
    }

    pub fn number(&self, slot: SlotId) -> usize {
        self.history(slot).count()
    }

    pub fn history_has(&self, last: SlotId, kind: Kind) -> bool {
        self.history(last).any(|id| id > 0 && self.slot(id).kind == kind)
    }

    /// Oldest first.
    pub fn batches(&self, last: SlotId) -> Vec<SlotId> {
        let is_batch = |id: &SlotId| matches!(self.slot(*id).kind, Kind::Batch | Kind::LateSubmit);
        let mut batches = Vec::from_iter(self.history(last).filter(is_batch));
        batches.reverse();
        batches
    }

    /// What the exchange gives the operator.
    pub fn last_saved_id(&self) -> usize {
        self.signed.iter().rposition(|header| header.is_told).map_or(0, |at| at + 1)
    }

    pub fn has_halted(&self) -> bool {
        self.nodes.contains(&Node::Halted)
    }

    pub fn has_released_after_a_word(&self) -> bool {
        self.nodes.iter().any(|node| {
            matches!(*node, Node::Level { own } if self.slot(own).kind != Kind::Marker && self.history_has(own, Kind::Marker))
        })
    }

    pub fn finds_named_echo(&self, place: usize) -> bool {
        self.memory[place].iter().any(|echo| echo.id == self.slot(self.folder).echo)
    }

    pub fn release(&mut self, last: SlotId, is_told: bool) {
        // A node may have raised an echo just before that was removed.
        let is_of_this_boot = !self.has_had_a_removal;
        for (batch, slot) in self.batches(last).into_iter().enumerate() {
            match self.signed.get_mut(batch) {
                None => self.signed.push(Header { slot, is_told, is_of_this_boot }),
                Some(first) if first.slot == slot => {
                    first.is_told |= is_told;
                    first.is_of_this_boot |= is_of_this_boot;
                }
                Some(first) => {
                    let second = Header { slot, is_told, is_of_this_boot };
                    let first = std::mem::replace(first, second);
                    // Only the worst that has happened is kept.
                    let harm = |it: &Header| it.is_told || it.is_of_this_boot;
                    self.overwritten = self.overwritten.filter(harm).or(Some(first));
                }
            }
        }
        self.has_saved_the_rejected |=
            self.is_rejection_told && self.history_has(last, Kind::LateSubmit);
        self.is_rejection_told |= is_told && self.history_has(last, Kind::Rejection);
    }

    pub fn lose_memory(&mut self) {
        self.memory = Default::default();
        self.has_lost_memory = true;
        self.signed.iter_mut().for_each(|header| header.is_of_this_boot = false);
    }
}
