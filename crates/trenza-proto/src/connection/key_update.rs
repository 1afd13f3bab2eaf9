//! Key updates (RFC 9001 section 6).

use super::Connection;
use crate::context::EndpointContext;

impl Connection {
    /// Starts a key update that is due, and discards old keys. Returns false if the connection had to close.
    pub(super) fn maintain_keys(&mut self, context: &mut EndpointContext) -> bool {
        if !self.is_established()
            || !self
                .keys
                .as_ref()
                .is_some_and(|keys| keys.needs_maintenance())
        {
            return true;
        }
        let timeout = self.get_largest_probe_timeout(context);
        let result = self
            .keys
            .as_mut()
            .map_or(Ok(()), |keys| keys.maintain(context.now, timeout));
        result
            .map_err(|error| self.close(context, error.into()))
            .is_ok()
    }
}
