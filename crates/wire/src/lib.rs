//! HTTP over mutual TLS, with rights by role.
