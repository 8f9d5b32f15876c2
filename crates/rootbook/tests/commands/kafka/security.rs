//! TLS and SASL. Tansu has neither, so this is a mock that asks for a password, behind TLS.

use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::{ServerConfig, crypto};

use super::broker::{Broker, TOPIC};
use super::{ALONE, event, expect_balances};
use crate::shell::Shell;

/// Has every broker name a port that takes only TLS. Gives its certificate and the first address.
fn put_behind_tls(broker: &Broker) -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
    let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let mut address = String::new();
    for node in 0..3 {
        let plain = broker.control().broker_addr(node).unwrap();
        let listener = broker.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        broker.control().with_state(|state| state.brokers[node as usize].port = port.into());
        address = format!("127.0.0.1:{port}");
        let acceptor = acceptor.clone();
        broker.runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let accepting = acceptor.accept(socket);
                tokio::spawn(async move {
                    let mut plain = TcpStream::connect(plain).await?;
                    tokio::io::copy_bidirectional(&mut accepting.await?, &mut plain).await
                });
            }
        });
    }
    (made.cert.pem(), address)
}

#[test]
fn it_needs_the_brokers_certificate_and_the_right_password() {
    let broker = Broker::mock(1);
    broker.send(0, &event("1", &[("kim", 1)]));
    broker.control().require_sasl_plain("ledger", "made-up");
    let (certificate, address) = put_behind_tls(&broker);
    let mut shell = Shell::with_cluster(ALONE);
    let _up = shell.up();
    shell.write("ca.pem", certificate);
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    shell.write("other.pem", other.cert.pem());
    let line = format!("kafka -c c --brokers {address} --topic {TOPIC}");
    let variables = |authority, password| {
        let variables = [
            ("KAFKA_SECURITY_PROTOCOL", "SASL_SSL"),
            ("KAFKA_SASL_MECHANISM", "PLAIN"),
            ("KAFKA_SASL_USERNAME", "ledger"),
            ("KAFKA_SASL_PASSWORD", password),
            ("KAFKA_SSL_CA_LOCATION", authority),
        ];
        variables.map(|(name, value): (&str, &str)| (name.into(), value.into())).to_vec()
    };
    for (authority, password, words) in
        [("other.pem", "made-up", "certificate"), ("ca.pem", "mistyped", "authentication")]
    {
        shell.set_variables(variables(authority, password));
        let ran = shell.run(&line);
        ran.fails_with(words);
        assert!(!ran.stderr.contains(password));
    }
    shell.set_variables(variables("ca.pem", "made-up"));
    let _running = shell.start(&line);
    expect_balances(&shell, &[("kim", 1)]);
}
