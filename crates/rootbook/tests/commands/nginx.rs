//! A real nginx before some servers.

use std::net::TcpStream;
use std::process::{Child, Command};

use crate::shell::{Shell, eventually};

pub struct Nginx(Child);

impl Nginx {
    /// `servers` are the lines of its `upstream`, and `settings` are for the proxy.
    pub fn start(shell: &Shell, port: u16, servers: &str, settings: &str) -> Self {
        let proxy = format!(
            "upstream servers {{ {servers} keepalive 8; }}
            server {{
                listen 127.0.0.1:{port};
                proxy_http_version 1.1;
                proxy_set_header Connection '';
                location / {{ proxy_pass http://servers; {settings} }}
            }}"
        );
        Self::start_with(shell, port, &proxy)
    }

    /// `servers` go in its `http` block, and one of them listens at `port`.
    pub fn start_with(shell: &Shell, port: u16, servers: &str) -> Self {
        let scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let scratch = scratch.map(|kind| format!("{kind}_temp_path nginx-scratch;")).concat();
        let settings = format!(
            "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {{}}
            http {{ access_log off; {scratch} {servers} }}"
        );
        shell.write("nginx.conf", settings);
        let mut nginx = Command::new("nginx");
        nginx.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(shell.path(""));
        let nginx = Self(nginx.spawn().expect("nginx is installed, as by scripts/test"));
        eventually("nginx listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        nginx
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
