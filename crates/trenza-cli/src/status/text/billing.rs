//! The costs and limits of an agent's links.

use indicatif::DecimalBytes;
use trenza_wire::status::AgentLinkStatus;

use super::format_table;

/// Empty if no link has a cost or a limit.
pub(super) fn format_billing(links: &[AgentLinkStatus]) -> String {
    let links =
        (links.iter()).filter(|link| link.cost.is_some() || link.billing.limit_bytes.is_some());
    let rows = links.map(|link| {
        let billing = &link.billing;
        let suffix = if billing.limit_reached {
            " (reached: realtime only)"
        } else {
            ""
        };
        vec![
            link.name.to_string(),
            link.cost.map_or("-".into(), |cost| cost.to_string()),
            billing.first_date.clone(),
            DecimalBytes(billing.used_bytes).to_string(),
            (billing.limit_bytes).map_or("-".into(), |limit| {
                format!("{}{suffix}", DecimalBytes(limit))
            }),
        ]
    });
    format_table("LINK,COST,SINCE,USED,LIMIT", rows)
}
