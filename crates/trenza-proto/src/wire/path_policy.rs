//! The last field of a PATH_CLASSES frame.

use crate::ClassSet;

/// Bits 0 to 3 are classes that a path carries, and are all that a server without costs reads. Bits 4 to 7
/// are further classes that it carries, which the client *withholds* from such a server because a cheaper
/// path works. Bits 8 to 15 are the path's cost.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct PathPolicy(pub u16);

impl PathPolicy {
    /// The policy of a path that carries `classes`, with those of `withheld` in bits 4 to 7.
    pub fn new(classes: ClassSet, withheld: ClassSet, cost: u8) -> Self {
        let withheld_bits = classes.bits() & withheld.bits();
        let class_bits = (classes.bits() ^ withheld_bits) | withheld_bits << 4;
        Self(u16::from_le_bytes([class_bits, cost]))
    }

    /// All classes that the path carries.
    pub fn classes(self) -> ClassSet {
        ClassSet::from_bits((self.0 | self.0 >> 4) as u8)
    }

    /// See [`InterfaceConfig::cost`](crate::InterfaceConfig::cost).
    pub fn cost(self) -> u8 {
        self.0.to_le_bytes()[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withheld_classes_are_hidden_only_from_the_low_bits() {
        for bits in 0..=u8::MAX {
            let [classes, withheld] = [bits, bits >> 4].map(ClassSet::from_bits);
            let policy = PathPolicy::new(classes, withheld, bits);
            assert_eq!((policy.classes(), policy.cost()), (classes, bits));
            let low_bits = ClassSet::from_bits(policy.0 as u8).bits();
            assert_eq!(low_bits, classes.bits() & !withheld.bits());
        }
    }
}
