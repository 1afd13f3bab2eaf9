//! Traffic classes.

/// How urgently data is sent. Earlier variants have priority over later ones.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Class {
    /// Monitor data and commands: sent on the two paths with the earliest predicted arrival.
    Realtime,
    /// Sent on the path with the earliest predicted arrival, and on another once it is overdue.
    #[default]
    Standard,
    /// Frames, which may have a deadline after which the sender discards them.
    Video,
    /// Uploads: fills the capacity that is left on every path.
    Bulk,
}

impl Class {
    /// Every class, highest priority first.
    pub const ALL: [Self; 4] = [Self::Realtime, Self::Standard, Self::Video, Self::Bulk];

    /// Position in [`Class::ALL`].
    pub const fn index(self) -> usize {
        self as usize
    }
}

/// A set of classes, such as those that a metered link may carry.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct ClassSet(u8);

impl ClassSet {
    /// No class.
    pub const EMPTY: Self = Self(0);
    /// Every class.
    pub const ALL: Self = Self(0b1111);

    /// The set in which bit `n` of `bits` stands for `Class::ALL[n]`. Higher bits are ignored.
    pub const fn from_bits(bits: u8) -> Self {
        Self(bits & Self::ALL.0)
    }

    /// The inverse of [`ClassSet::from_bits`].
    pub const fn bits(self) -> u8 {
        self.0
    }

    /// Whether `class` is in the set.
    pub const fn contains(self, class: Class) -> bool {
        self.0 & (1 << class.index()) != 0
    }

    /// Whether the set has no class.
    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Adds `class`.
    pub fn insert(&mut self, class: Class) {
        self.0 |= 1 << class.index();
    }

    /// Removes `class`.
    pub fn remove(&mut self, class: Class) {
        self.0 &= !(1 << class.index());
    }

    /// The classes in the set, highest priority first.
    pub fn iter(self) -> impl Iterator<Item = Class> {
        Class::ALL
            .into_iter()
            .filter(move |class| self.contains(*class))
    }
}

impl FromIterator<Class> for ClassSet {
    fn from_iter<I: IntoIterator<Item = Class>>(classes: I) -> Self {
        let mut set = Self::EMPTY;
        classes.into_iter().for_each(|class| set.insert(class));
        set
    }
}
