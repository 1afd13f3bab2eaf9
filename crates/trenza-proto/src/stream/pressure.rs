//! What a connection's streams may buffer while the [memory budget](crate::memory_budget) is used up.

use crate::Class;

/// Bytes that a throttled stream may buffer in each direction.
pub(super) const PRESSURE_STREAM_BYTES: u64 = 4 << 10;
/// Streams beyond which the peer can use no further one under [`MemoryPressure::AllStreams`].
pub(super) const PRESSURE_STREAM_COUNT: usize = 16;

/// Which streams of a connection are throttled.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum MemoryPressure {
    #[default]
    None,
    /// Those of the classes `standard` and `bulk`. They still receive while their reader keeps up.
    Backlogs,
    AllStreams,
}

impl MemoryPressure {
    pub(super) fn limits_class(self, class: Class) -> bool {
        match self {
            Self::None => false,
            Self::Backlogs => matches!(class, Class::Standard | Class::Bulk),
            Self::AllStreams => true,
        }
    }

    /// Whether a stream refuses a frame that would raise its buffer to `span` bytes, gaps included.
    pub(super) fn refuses_data(self, class: Class, span: u64, readable_bytes: u64) -> bool {
        self.limits_class(class)
            && PRESSURE_STREAM_BYTES
                < match self {
                    Self::AllStreams => span,
                    _ => readable_bytes,
                }
    }
}
