//! Accepts the connections of a `tcp_listen` forward, and gives each a [`Record`].

use std::os::fd::AsRawFd;
use std::sync::Arc;

use trenza_forward::relay::poll_budget::PollBudget;
use trenza_linux::listener::repeat_accept;

use super::Forward;
use super::descriptor_share::DescriptorShare;
use super::record::Record;
use crate::agent::listener::SharedTcpListener;

impl Forward {
    pub(super) async fn serve_tcp(self: Arc<Self>, listener: Arc<SharedTcpListener>) {
        let (budget, clients) = (PollBudget::default(), Arc::clone(&listener.clients));
        let serve_client = |(stream, client), excess| {
            let socket = (clients.lock().unwrap()).add_socket(stream, client, &self.counters);
            let (forward, entry) = (Arc::clone(&self), self.messages.add_connection());
            let clients = Arc::clone(&clients);
            forward.counters.record_open();
            self.records.spawn(budget.limit_future(async move {
                let record = Record::new(&forward, &socket, entry);
                let result = record.serve_connection(excess).await;
                forward.record_close(client, result);
                clients.lock().unwrap().remove_socket(&socket, client);
            }));
        };
        let mut share = DescriptorShare::new(&self, &clients);
        let accept_clients = async {
            loop {
                let client = repeat_accept(|| listener.socket.accept()).await;
                let descriptor = client.0.as_raw_fd();
                serve_client(client, share.check_for_excess(descriptor));
                share.wait_for_room(descriptor).await;
            }
        };
        self.listener_end.run_until_cancelled(accept_clients).await;
        // A stopping agent must refuse a client, which could otherwise write and close unaware.
        for client in listener.release().await {
            serve_client(client, None);
        }
    }
}
