//! A gateway with `xdp_interface`, on a veth pair in namespaces that end with the test. Needs root.

use crate::namespace::Namespace;
use crate::operations::*;

#[test]
#[ignore = "needs root"]
fn gateway_attaches_and_saves_an_upload_also_right_after_a_crash() {
    let (gateway, vehicle) = (Namespace::new(), Namespace::new());
    let peer = vehicle.path();
    gateway.run_script(&format!(
        "ip link add eth0 type veth peer name eth0 netns {peer}"
    ));
    for (namespace, ip) in [(&gateway, "192.0.2.1"), (&vehicle, "192.0.2.2")] {
        namespace.run_script(&format!(
            "ip address add {ip}/24 dev eth0; ip link set eth0 up; ip link set lo up"
        ));
    }
    let mut testbed = gateway.enter(|| create_clean_testbed(1, 1, 200));
    let settings = toml::toml! {
        listen = "192.0.2.1:4433"
        xdp_interface = "eth0"
    };
    testbed.gateways[0].merge_config(settings).unwrap();
    let settings = toml::toml! {
        gateways = ["192.0.2.1:4433"]
        links = [{ name = "veth", address = "192.0.2.2" }]
    };
    testbed.agents[0].merge_config(settings).unwrap();
    // A process is killed when the thread that started it ends.
    vehicle.enter(|| {
        testbed.agents[0].start().unwrap();
        for name in ["first", "second"] {
            gateway.enter(|| {
                testbed.gateways[0].start().unwrap();
                gateway.run_script("ip link show eth0 | grep -q xdp");
                let content = generate_bytes(4 * MIB);
                run_successfully(&mut create_send_command(&testbed, name, &content));
                assert!(std::fs::read(testbed.get_upload_path(0, name)).unwrap() == content);
            });
        }
    });
}
