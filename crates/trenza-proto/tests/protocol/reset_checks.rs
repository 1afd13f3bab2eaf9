//! The answer to a ping after a pause follows the peer's stream resets.

use std::time::Duration;

use trenza_proto::{Class, ConnectionEvent, Direction, Event};

use crate::network::{Network, Setup, build_link, milliseconds};

fn has_answer(network: &Network, expected: u32) -> bool {
    network.server_events.iter().any(|(.., event)| {
        matches!(event, Event::Connection(_, ConnectionEvent::PingAcknowledged(token)) if *token == expected)
    })
}

#[test]
fn the_answer_follows_every_earlier_reset_despite_loss_and_a_feeds_backlog() {
    for seed in 0..10 {
        let mut setup = Setup::new([30, 60].map(|rtt| build_link(1000, rtt, 5.0)), 1, 1);
        setup.seed = seed;
        let mut network = setup.start();
        network.client.enable_reset_checks();
        network.nodes[0].workers[0].enable_reset_checks();
        let [feed, pair] = [Class::Realtime, Class::Standard].map(|class| network.connect(class));
        let mut client = network.borrow_client(pair.client);
        let ids = [(); 500].map(|()| client.open_stream(Direction::Bidirectional).unwrap());
        ids.iter()
            .for_each(|id| assert_eq!(client.write(*id, b"request"), Ok(7)));
        network.run_for(Duration::from_secs(3));

        network.nodes[0].is_paused = true;
        let mut client = network.borrow_client(feed.client);
        let id = client.open_stream(Direction::Bidirectional).unwrap();
        client.write(id, &[0; 60_000]).unwrap();
        network.run_for(Duration::from_secs(1));
        let mut client = network.borrow_client(pair.client);
        for id in ids {
            client.reset(id, 1);
            client.stop(id, 1);
        }
        network.run_for(milliseconds(500));
        network.nodes[0].is_paused = false;
        for token in [1, 2] {
            network.borrow_server(pair.server).send_ping(token);
            network.run_until(Duration::from_secs(20), |network| {
                has_answer(network, token)
            });
            assert!(has_answer(&network, token), "seed {seed}");
        }
        let server = network.borrow_server(pair.server);
        let open_ids = ids
            .iter()
            .filter(|id| server.check_receive(**id).is_ok() || server.check_send(**id).is_ok());
        assert_eq!(open_ids.count(), 0, "seed {seed}");
    }
}
