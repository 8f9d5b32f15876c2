//! TLS, client certificates and SCRAM.

use krafka::admin::NewTopic;

use super::broker::{Broker, Nodes, TOPIC};
use super::{ALONE, event, expect_balances};
use crate::shell::Shell;

#[test]
fn it_needs_the_brokers_certificate_its_own_and_the_right_password() {
    let mut shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    for name in ["broker", "client"] {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        shell.write(&format!("{name}.pem"), made.cert.pem());
        shell.write(&format!("{name}.key"), made.signing_key.serialize_pem());
    }
    shell.write("both.pem", shell.read("broker.key") + &shell.read("broker.pem"));
    let mut nodes = Nodes::new();
    let [controller, plain, address] =
        [0, 1, 10].map(|at| format!("127.0.0.1:{}", nodes.port + at));
    let own = "listener.name.sasl_ssl";
    let settings = [
        format!("listeners=CONTROLLER://{controller},PLAINTEXT://{plain},SASL_SSL://{address}"),
        "ssl.keystore.type=PEM\nssl.truststore.type=PEM".into(),
        format!("ssl.keystore.location={}", shell.path("both.pem").display()),
        format!("ssl.truststore.location={}", shell.path("client.pem").display()),
        format!("{own}.ssl.client.auth=required"),
        format!("{own}.sasl.enabled.mechanisms=SCRAM-SHA-256"),
        format!(
            "{own}.scram-sha-256.sasl.jaas.config=\
             org.apache.kafka.common.security.scram.ScramLoginModule required;"
        ),
    ];
    nodes.start(&[0], &settings);
    let broker = Broker::on(nodes, NewTopic::new(TOPIC, 1, 1).unwrap());
    broker.send(0, &event("1", &[("kim", 1)]));

    let line = format!("kafka -c c --brokers {address} --topic {TOPIC}");
    let variables = |authority, password| {
        let variables = [
            ("KAFKA_SECURITY_PROTOCOL", "SASL_SSL"),
            ("KAFKA_SASL_MECHANISM", "SCRAM-SHA-256"),
            ("KAFKA_SASL_USERNAME", "ledger"),
            ("KAFKA_SASL_PASSWORD", password),
            ("KAFKA_SSL_CA_LOCATION", authority),
            ("KAFKA_SSL_CERTIFICATE_LOCATION", "client.pem"),
            ("KAFKA_SSL_KEY_LOCATION", "client.key"),
        ];
        variables.map(|(name, value): (&str, &str)| (name.into(), value.into())).to_vec()
    };
    for (authority, password, words) in
        [("client.pem", "made-up", "certificate"), ("broker.pem", "mistyped", "authentication")]
    {
        shell.set_variables(variables(authority, password));
        let ran = shell.run(&line);
        ran.fails_with(words);
        assert!(!ran.stderr.contains(password));
    }
    shell.set_variables(variables("broker.pem", "made-up"));
    let _running = shell.start(&line);
    expect_balances(&shell, &[("kim", 1)]);
}
