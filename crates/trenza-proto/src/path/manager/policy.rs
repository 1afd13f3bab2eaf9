//! A client announces each change of a path's policy.
//!
//! Invariant: once the announcements are acknowledged, the server has the policy of each path's link.

use super::PathManager;
use super::opening::is_healthy;
use crate::context::EndpointContext;
use crate::path::Path;
use crate::{Class, ClassSet};

impl PathManager<'_> {
    /// Follows a new configuration of a link, and the failure or return of a cheaper one.
    pub(super) fn announce_policy_changes(&mut self, context: &mut EndpointContext) {
        for index in 0..self.paths.len() {
            let Some(previous) = self.paths.get(index).map(Path::policy) else {
                continue;
            };
            self.refresh_policy(context, index);
            let withheld = self.find_withheld_classes(context, index);
            if let Some(path) = self.paths.get_mut(index)
                && (path.policy != previous || path.announcement.withheld != withheld)
            {
                path.announcement.revise(withheld);
            }
        }
    }

    /// A server that predates costs ignores them. It keeps `bulk` off a path if the client withholds that
    /// class while a cheaper path works. A backup path needs no such help.
    fn find_withheld_classes(&self, context: &EndpointContext, index: usize) -> ClassSet {
        let carries_bulk =
            |path: &&Path| !path.policy.backup && path.policy.classes.contains(Class::Bulk);
        let own = self.paths.get(index).filter(carries_bulk);
        let has_cheaper_path = own.is_some_and(|own| {
            self.paths.iter().filter(carries_bulk).any(|path| {
                path.policy.cost < own.policy.cost
                    && is_healthy(context, path)
                    && !path.is_unresponsive()
                    && (path.get_link(&context.links)).is_some_and(|link| !link.is_undersized())
            })
        });
        ClassSet::from_iter(has_cheaper_path.then_some(Class::Bulk))
    }
}
