openapi: 3.1.0
info:
  title: Rootbook
  version: "1"
  summary: The ledger's API for the exchange, and the public proof API for users.
  description: |
    Two kinds of server share this file, and each path names its own.

    `clients/README.md` gives the order of calls that makes retries safe, and the binary forms. The simplest
    way to submit is `PUT /v1/batches/{id}`, with a file.
    `docs/spec.md` gives every other encoding, and the checks without which no answer of a proof
    server should be believed.

    Batch numbers and ids are unsigned 64-bit integers, and may pass 2^53. Amounts are strings.
    Answers may gain fields. Every server speaks HTTP/1.1, and answers a path that it does not have
    with 404. Any call may get 503 from a server that is at its limit of connections, and any call to a
    ledger node 403 if the caller's key is not in the roster.
  license:
    name: Apache 2.0
    identifier: Apache-2.0
tags:
  - name: ledger
    description: On each ledger node's port, over TLS 1.3 with a client certificate.
  - name: proofs
    description: On each proof server's public port. Any web page may call it. Where links expire, a call with tags needs a token in its body.
  - name: operating
    description: For monitoring.
servers:
  - url: "{proofServer}"
    description: A proof server's public port.
    variables:
      proofServer:
        default: https://proofs.example
        description: Its `public_url` in `roster.toml`.
security: []

paths:
  /v1/ticket:
    servers: &ledger
      - url: https://{address}
        description: A ledger node. Its certificate is from `ca.pem`, for its name and its host.
        variables:
          address:
            default: ledger-1.example:7000
            description: Its `address` in `roster.toml`.
    post:
      operationId: getTicket
      tags: [ledger]
      summary: Find the leader, and get leave to submit
      description: Only the leader answers 200. It changes nothing, so it is safe to repeat.
      security: [exchange: [], admin: []]
      parameters:
        - $ref: "#/components/parameters/Seen"
        - name: rootbook-min-term
          in: header
          description: Any node holds the call until it leads this term or a later one. After 10 s it answers 503.
          schema: {type: integer, minimum: 0}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {$ref: "#/components/schemas/Id"}
                term:
                  type: [integer, "null"]
                  minimum: 0
                  description: Ignored.
            example: {id: 42}
      responses:
        "200":
          description: This node leads.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Ticket"}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/NotTheLeader"}

  /v1/batches/{id}:
    servers: *ledger
    put:
      operationId: putFile
      tags: [ledger]
      summary: Submit a file of CSV or JSON Lines
      description: |
        One call, which is safe to repeat. The status line comes once the batch is decided, and only 200
        means saved. A body that is cut short is never saved. A call with `rootbook-after-rows` gets 400.
      security: [exchange: []]
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - name: after
          in: query
          required: true
          description: Save it only if this is the last saved id, or `any`. With the anchor in a folder, `any` gets 400 for an id that skips one, unless the call has `rootbook-seen`.
          schema: {type: string, pattern: "^([0-9]+|any)$"}
        - name: rows
          in: query
          description: Save it only if it has this many rows. Required for JSON Lines with no `Content-Length`.
          schema: {type: integer, minimum: 0}
        - name: ticket
          in: query
          description: Needed only for an id that has been called rejected, and for every id after a restore. Give the one that came with the rejection.
          schema: {type: integer, minimum: 0}
        - name: decimal-mark
          in: query
          description: Settles amounts such as `1,234`.
          schema: {type: string, enum: [point, comma]}
        - name: columns
          in: query
          description: Says which column is which, as `account=NAME,asset=NAME,change=NAME` or with `balance=NAME`. The others are then ignored. Without it, a spare column that may change what a row means is refused.
          schema: {type: string}
        - $ref: "#/components/parameters/Seen"
        - $ref: "#/components/parameters/Time"
        - $ref: "#/components/parameters/Flows"
        - $ref: "#/components/parameters/RoundTrips"
      requestBody:
        required: true
        description: A batch file of `docs/exchange.md`. Its first bytes tell which format it is in.
        content:
          text/csv:
            schema: {type: string}
            example: "account,asset,change\n1001,BTC,-0.25\n1002,BTC,0.25\n"
          application/jsonl:
            schema: {type: string}
      responses:
        "200":
          description: Saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Saved"}
        "400":
          description: A fault in the file, with its line, or in a parameter. This call saved nothing.
          content: &refusal
            application/json:
              schema: {$ref: "#/components/schemas/Refusal"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422":
          description: Rejected.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RejectedFile"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "504":
          description: The lead changed, the leader did not answer, or another writer of the id goes first. The batch may be saved yet. Send the same call again.
          content: *refusal
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/batches:
    servers: *ledger
    post:
      operationId: sendBatch
      tags: [ledger]
      summary: Submit a batch whose rows are still to come
      description: |
        The status line comes once the close is in the log, and the body once it is decided. So 200 does
        not mean saved: only the body does. A refusal may come while the body is still being sent.
      security: [exchange: []]
      parameters: [$ref: "#/components/parameters/Seen", $ref: "#/components/parameters/Flows", $ref: "#/components/parameters/RoundTrips"]
      requestBody:
        required: true
        description: The frames of `clients/README.md`.
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "204":
          description: The batch was aborted.
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408":
          description: Nothing came for 10 s.
          content: *refusal
        "409":
          description: The leader lacks earlier rows. Send them all again.
          content: *refusal
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/submit:
    servers: *ledger
    post:
      operationId: submit
      tags: [ledger]
      summary: Submit a whole batch
      description: |
        The status line comes once the request is in the log, and the body once it is decided. So 200
        does not mean saved: only the body does. A refusal says that this attempt is in no log, and
        nothing about earlier ones. With 200 comes the header `rootbook-next-ticket`, which lets the next
        upload start before its ticket is known, as `clients/README.md` says.
      security: [exchange: []]
      parameters: [$ref: "#/components/parameters/Seen", $ref: "#/components/parameters/Time", $ref: "#/components/parameters/Flows", $ref: "#/components/parameters/AfterRows", $ref: "#/components/parameters/RoundTrips"]
      requestBody:
        required: true
        description: The request of `clients/README.md`.
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/outcome:
    servers: *ledger
    post:
      operationId: getOutcome
      tags: [ledger]
      summary: Learn for certain what became of an id
      description: |
        Unless the id is saved, this ends every submit of it that is under way, so "rejected" is safe
        to act on. It does not compare rows. It is safe to repeat.
      security: [exchange: []]
      parameters: [$ref: "#/components/parameters/Seen"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {$ref: "#/components/schemas/Id"}
                ticket: {$ref: "#/components/schemas/Count", description: "One taken for this attempt. If the id has been asked about since, the answer is `retry`."}
            example: {id: 42}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/note:
    servers: *ledger
    get:
      operationId: getLastNote
      tags: [ledger]
      summary: Read the last saved id and the newest saved note
      description: Both are of one moment. A note is sent as a frame of an open batch, and outlasts later batches that have none.
      security: [exchange: []]
      parameters: [$ref: "#/components/parameters/Seen"]
      responses:
        "200":
          description: Where a writer goes on from.
          content:
            application/json:
              schema:
                type: object
                required: [last_id, note]
                properties:
                  last_id: {$ref: "#/components/schemas/Id"}
                  note:
                    type: object
                    required: [state]
                    properties:
                      state:
                        type: string
                        enum: [none, saved, lost]
                        description: "`none` if no batch has ever had a note. `lost` after a restore that could not tell. Only `saved` has the other fields."
                      batch: {$ref: "#/components/schemas/BatchNumber"}
                      id: {$ref: "#/components/schemas/Id"}
                      note: {type: string, pattern: "^([0-9a-f]{2})*$"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "503": {$ref: "#/components/responses/NotTheLeader"}

  /v1/stopped:
    servers: *ledger
    post:
      operationId: reportStop
      tags: [ledger]
      summary: Tell the leader why no batch comes
      description: It gives the reason as `rejected` in its status, until a batch is closed or its term ends.
      security: [exchange: []]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                reason: {type: [string, "null"], description: Null takes it back. Name no account or amount.}
      responses:
        "204":
          description: The leader has it.
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheExchange"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/NotTheLeader"}

  /v1/signing-key:
    servers: *ledger
    post:
      operationId: changeSigningKey
      tags: [ledger]
      summary: Have the next header hand over to another key
      description: It is safe to repeat.
      security: [admin: []]
      parameters: [$ref: "#/components/parameters/Seen"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: {$ref: "#/components/schemas/Bytes32"}
      responses:
        "204":
          description: The next header will name this key.
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheAdmin"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "409":
          description: A ledger node lacks the key's private half, or the key has been retired, or the next batch retires it.
          content: *refusal
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/max-rows:
    servers: *ledger
    post:
      operationId: raiseMaxRows
      tags: [ledger]
      summary: Raise the most rows in a batch
      description: The limit never falls, so it is safe to repeat. `rootbook max-rows` sizes the nodes first.
      security: [admin: []]
      parameters: [$ref: "#/components/parameters/Seen"]
      requestBody:
        required: true
        content: &maxRows
          application/json:
            schema:
              type: object
              required: [max_rows]
              properties:
                max_rows: {type: integer, minimum: 0, maximum: 1000000}
      responses:
        "200":
          description: The limit that is now in force.
          content: *maxRows
        "400": {$ref: "#/components/responses/Malformed"}
        "403": {$ref: "#/components/responses/NotTheAdmin"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/QueueFull"}
        "503": {$ref: "#/components/responses/NotTheLeader"}
        "507": {$ref: "#/components/responses/DiskFull"}

  /v1/status:
    servers: *ledger
    get:
      operationId: getStatus
      tags: [ledger]
      summary: This node's position
      description: A halted node answers too. A follower may be behind, so `id` is never above the last saved id, but may be below it.
      security: [member: []]
      responses:
        "200":
          description: Its position.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}

  /v1/seal:
    servers: *ledger
    get:
      operationId: getSeal
      tags: [ledger]
      summary: The newest batch whose seal is in this node's log
      description: No batch later than the greatest of a majority's answers has been published. The monitor, the admin, the approver and keepers get 403.
      security: [member: []]
      parameters:
        - $ref: "#/components/parameters/Seen"
        - name: among
          in: query
          description: >
            The ledger nodes of which the caller counts a majority, sorted, with bare commas between.
            Unless those are the node's voters, it first has the leader confirm its log.
          schema: {type: string}
        - name: rootbook-roster-edition
          in: header
          description: The edition of the caller's roster. A node that has a later one does the same.
          schema: {type: integer}
        - name: rootbook-lookers
          in: header
          description: >
            Which nodes are to look at an anchor in a bucket or etcd before they answer. With `leader`, so does
            any node that knows of no leader. A caller who sends this needs one answer whose look was taken.
          schema: {type: string, enum: [all, leader, none], default: all}
      responses:
        "200":
          description: The batch number, as 8 big-endian bytes.
          headers:
            rootbook-look:
              description: Unless it is `skipped`, the anchor held no later batch when the call came.
              schema: {type: string, enum: [taken, taken-as-leader, skipped]}
          content:
            application/octet-stream: {}
        "503":
          description: The node is not voting yet, waits for witnesses or a leader, or has halted.
          content: *refusal

  /v1/recent:
    servers: *ledger
    get:
      operationId: getRecent
      tags: [operating]
      summary: The newest roots, and how soon each was cosigned
      description: Relays answer this too. Cosignatures go to them, so ask one if the cluster has any.
      security: [exchange: [], monitor: []]
      responses:
        "200":
          description: A root's time counts from its header's time, and an auditor's from the batch's arrival here.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recent"}
        "403": {$ref: "#/components/responses/NotTheExchange"}

  /metrics:
    servers: *ledger
    get:
      operationId: getMetrics
      tags: [operating]
      summary: This node's metrics
      description: Relays and proof servers answer this too, on their members' ports. `docs/reference.md` lists the metrics.
      security: [exchange: [], monitor: []]
      responses:
        "200":
          description: For Prometheus.
          content:
            application/openmetrics-text:
              schema: {type: string}
        "403": {$ref: "#/components/responses/NotTheExchange"}

  /:
    get:
      operationId: getPage
      tags: [proofs]
      summary: The page on which a user checks their balances
      description: A user's link opens it, with their proof key in the fragment, which is never sent.
      responses:
        "200":
          description: One file, with no outside resources.
          content:
            text/html:
              schema: {type: string}
        "304":
          description: "`If-None-Match` has the page's `ETag`."

  /v1/checks:
    post:
      operationId: getCheck
      tags: [proofs]
      summary: A proof with its header and cosignatures
      description: |
        It takes what `/v1/proofs` takes, and adds to that answer what `/v1/roots/{batch}` gives for its batch.
        Use it to make a receipt, since behind a load balancer two calls may reach different servers.
        A stale server answers 503 for a batch that it does not have yet.
      parameters:
        - $ref: "#/components/parameters/CatchUp"
        - name: cosigners
          in: query
          description: Wait until this many auditors cover every slice. By default, until the server's own trust file is met. The answer may still have fewer.
          schema: {type: integer, minimum: 0}
        - name: cosigned
          in: query
          description: |
            If the newest root still lacks those cosigners after the wait, answer under the newest of the latest roots that has them, as `stale`.
            If none has, it may be under the latest served pin that has.
            The answer then has `behind` too, in binary as a last `u64`. The wait is 0 by default, and is skipped while the auditors are further behind than it is long.
            The request may name no batch.
          schema: {type: boolean, default: false}
        - name: wait_ms
          in: query
          description: How long after its arrival the request may wait for cosigners. More than 10,000 counts as 10,000.
          schema: {type: integer, minimum: 0, default: 5000}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ProofRequest"}
          application/octet-stream: {}
      responses:
        "200":
          description: One proof for all the tags, and its attested header.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AttestedAnswer"}
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/ExpiredLink"}
        "403": {$ref: "#/components/responses/OtherEntries"}
        "404": {$ref: "#/components/responses/NotYet"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "410": {$ref: "#/components/responses/TooOld"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/proofs:
    post:
      operationId: getProof
      tags: [proofs]
      summary: Prove balances or their absence
      description: The answer has the form of the request. It changes nothing, and is a POST only to keep tags out of logs.
      parameters:
        - $ref: "#/components/parameters/CatchUp"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ProofRequest"}
            example: {tags: [8dfe37b64411a025aa92f414b9ba63c275ab9266a74c4f463e13c0382b65f7fe]}
          application/octet-stream: {}
      responses:
        "200":
          description: One proof for all the tags.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ProofAnswer"}
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/ExpiredLink"}
        "403": {$ref: "#/components/responses/OtherEntries"}
        "404": {$ref: "#/components/responses/NotYet"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "410": {$ref: "#/components/responses/TooOld"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "431":
          description: The headers are over about 32 KiB. Any call on this port may get this.
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/roots/{batch}:
    get:
      operationId: getRoot
      tags: [proofs]
      summary: A batch's header, with its cosignatures
      description: "The answer is JSON, unless `Accept` is exactly `application/octet-stream`."
      parameters:
        - name: batch
          in: path
          required: true
          description: A batch number, or `latest`.
          schema: {type: string, pattern: "^([0-9]+|latest)$"}
        - name: cosigners
          in: query
          description: Wait until this many auditors cover every slice. The answer may still have fewer.
          schema: {type: integer, minimum: 0, default: 0}
        - name: wait_ms
          in: query
          description: How long to wait for the batch and its cosigners. More than 10,000 counts as 10,000.
          schema: {type: integer, minimum: 0, default: 0}
      responses:
        "200":
          description: The attested header.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Attested"}
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotYet"}
        "410": {$ref: "#/components/responses/TooOld"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/moments/{time_ms}:
    get:
      operationId: getMoment
      tags: [proofs]
      summary: Which batch was in force at a time
      description: |
        That is the last batch that closed before the time. A settled answer has the header after it, which shows it to be the last.
        A stale server answers 503 for a time after its newest batch.
      parameters:
        - {name: time_ms, in: path, required: true, schema: {$ref: "#/components/schemas/Time"}}
        - name: cosigners
          in: query
          description: As for `/v1/checks`.
          schema: {type: integer, minimum: 0}
        - name: wait_ms
          in: query
          description: As for `/v1/checks`.
          schema: {type: integer, minimum: 0, default: 5000}
      responses:
        "200":
          description: The next header, or why the time has no batch.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Moment"}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/changes:
    post:
      operationId: getChanges
      tags: [proofs]
      summary: A signed list of one account's changes in a period
      description: |
        With a check at each end, it makes a statement. The server signs under a ledger node's mandate, so it answers 503 while it reaches none.
        With no end named, it also answers 503 while it is stale.
        It answers 413 for over 256 tags, over 50,000 changes, or if the tags times the period's blocks of 131,072 batches are over 8,192.
        A time that is not settled gets 404, and a period that is not kept whole gets 410.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangesRequest"}
      responses:
        "200":
          description: Every change after `from_batch`, up to and with `to_batch`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Changes"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/ExpiredLink"}
        "403": {$ref: "#/components/responses/OtherEntries"}
        "404": {$ref: "#/components/responses/NotYet"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "410": {$ref: "#/components/responses/TooOld"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/tokens:
    post:
      operationId: getToken
      tags: [proofs]
      summary: A token for other assets of the same account
      description: |
        Call it after a 403. The new token expires when the one that is shown does. The server asks a ledger node, so it
        answers 503 while it reaches none. While links last for ever, it gives the same token back.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [token, assets]
              additionalProperties: false
              properties:
                token: {$ref: "#/components/schemas/Token"}
                assets: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
      responses:
        "200":
          description: It covers just those assets.
          content:
            application/json:
              schema:
                type: object
                required: [token]
                properties:
                  token: {$ref: "#/components/schemas/Token"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/ExpiredLink"}
        "408": {$ref: "#/components/responses/TooSlow"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/assets/{count}:
    get:
      operationId: getAssets
      tags: [proofs]
      summary: The asset list, as it was when it had this many names
      description: "A header gives the count, and the list's digest. The answer is JSON, unless `Accept` is exactly `application/octet-stream`."
      parameters:
        - {name: count, in: path, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: The names, in the ledger's order.
          content:
            application/json:
              schema:
                type: object
                required: [assets]
                properties:
                  assets: {type: array, items: {type: string}}
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotYet"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/pins:
    get:
      operationId: getPins
      tags: [proofs]
      summary: The batches that are held beyond the retention
      responses:
        "200":
          description: Other kept batches are provable too. The headers are the authority on roots and times.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Pins"}
        "503": {$ref: "#/components/responses/AskAnother"}

  /v1/trust:
    get:
      operationId: getTrust
      tags: [proofs]
      summary: The server's copy of the trust file
      description: It is only as honest as the server, so get yours from somewhere else.
      parameters:
        - name: retired
          in: query
          description: Also list the retired signing keys. Use those only for this server's own answers.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The trust file.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Trust"}

  /healthz:
    get:
      operationId: getHealth
      tags: [operating]
      summary: Whether the process serves HTTP
      description: Every members' port answers this too, to any member but the backup, the desk and the approver.
      responses:
        "200":
          description: It does.
          content: &text
            text/plain:
              schema: {type: string}

  /readyz:
    get:
      operationId: getReadiness
      tags: [operating]
      summary: Whether a load balancer should send users here
      description: Every members' port answers this too, to any member but the backup, the desk, the admin and the approver, for its own role. On the public port, `OPTIONS` gives 204 or 503 likewise.
      responses:
        "200":
          description: It has caught up since it started, holds the latest 100 roots and has not halted. It may be stale. On the public port, some server also answers it for every key range that it lacks.
          content: *text
        "503": {$ref: "#/components/responses/AskAnother"}

components:
  securitySchemes:
    exchange:
      type: mutualTLS
      description: "`exchange/cert.pem` and `exchange/key.pem`."
    admin:
      type: mutualTLS
      description: "`admin/cert.pem` and `admin/key.pem`. In a cluster of an earlier release, the exchange's until `split-keys`."
    monitor:
      type: mutualTLS
      description: "`monitor/cert.pem` and `monitor/key.pem`."
    member:
      type: mutualTLS
      description: The certificate and key of anyone in the roster.

  parameters:
    CatchUp:
      name: catch_up
      in: query
      description: With no `batch`, first wait up to 1 s for every batch that was published before the request. A server that knows the ledger to be silent answers `stale` in 20 ms.
      schema: {type: boolean, default: false}
    Seen:
      name: rootbook-seen
      in: header
      description: |
        The `header` of the newest saved batch that you were ever answered with. A ledger that has lost
        that batch halts, and answers 503, where it would otherwise sign a second history. A value that
        the ledger did not sign is ignored, unless it is of a later batch of this ledger, under a key that the ledger does not know.
      schema: {$ref: "#/components/schemas/SignedHeader"}
    Time:
      name: rootbook-time
      in: header
      description: When you closed the batch, in milliseconds since 1970. By default, when it arrives.
      schema: {type: integer, minimum: 0}
    Flows:
      name: rootbook-flows
      in: header
      description: The batch's deposits less its withdrawals, as `BTC=1.5,ETH=-20`. The ledger's limits may demand them.
      schema: {type: string}
    RoundTrips:
      name: rootbook-round-trips
      in: header
      description: Your round trip to each ledger node in microseconds, such as `ledger-1=300,ledger-2=12400`. The lead moves to where your roots come soonest.
      schema: {type: string}
    AfterRows:
      name: rootbook-after-rows
      in: header
      description: The SHA-256 of the table of the request that `after` names. If that id is saved with others, the answer is `after_rejected`.
      schema: {$ref: "#/components/schemas/Bytes32"}

  responses:
    Answer:
      description: The ledger's word.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Answer"}
    Malformed:
      description: The request is faulty as it arrived. From a submit, also a head or table that fails its checksum, or a ticket that was never issued. Bytes can be damaged on the way, so send a submit again, and mend it if this lasts.
      content: *refusal
    ExpiredLink:
      description: Links expire here, and the token is missing, false or too old. The user must get a new link from the exchange.
      content: *refusal
    OtherEntries:
      description: The token does not cover every tag. `/v1/tokens` gives one for other assets of its account.
      content: *refusal
    NotTheAdmin:
      description: The caller's certificate is not the administrator's.
      content: *refusal
    NotTheExchange:
      description: The caller's certificate is not the exchange's, nor another that the call lists.
      content: *refusal
    NotYet:
      description: The batch is not here yet. Ask again, or ask another server.
      content: *refusal
    TooSlow:
      description: The body took over 10 s, and 1 s more for each MB.
      content: *refusal
    TooOld:
      description: The batch is no longer kept. Ask for another.
      content: *refusal
    TooLarge:
      description: The body is over 4 KiB of JSON for the ledger, `max_rows` rows for a batch, 1 MiB and 1 KiB for each of those for a file, or 128 KiB for a proof server.
      content: *refusal
    QueueFull:
      description: The ledger's queue is full. Pause, and send it again.
      content: *refusal
    NotTheLeader:
      description: The node does not lead in that term, is starting, is waiting for a witness to its history, or has halted. Find the leader again.
      content: *refusal
    AskAnother:
      description: The server is catching up, at a limit or repairing damage. Ask another. One that has halted says this to `/readyz`, and once it has its tree still proves its roots, as `stale`.
      content: *refusal
    DiskFull:
      description: The leader's disk is full, and no other node could take over. It works again once there is room.
      content: *refusal

  schemas:
    Id:
      type: integer
      minimum: 0
      maximum: 18446744073709551615
      description: The exchange's own number for a batch. It rises, and may skip.
    BatchNumber:
      type: integer
      minimum: 0
      maximum: 18446744073709551615
      description: The ledger's number for a batch. Genesis is 0, and there are no gaps.
    Count: {type: integer, minimum: 0}
    Time: {type: integer, minimum: 0, description: "Milliseconds since 1970, in UTC."}
    Hex: {type: string, pattern: "^([0-9a-f]{2})+$"}
    Bytes32: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    SignedHeader:
      type: string
      pattern: "^52424801[0-9a-f]{714}$"
      description: A header and the ledger's signature on it.
    Amount:
      type: string
      pattern: '^(0|[1-9][0-9]{0,20})(\.[0-9]{0,17}[1-9])?$'
      description: An exact decimal. Never read it into a float.
    Refusal:
      type: object
      required: [error]
      properties:
        error: {type: string, maxLength: 1000, description: For people. Act on the status.}

    Ticket:
      type: object
      required: [ticket, term, max_rows, fenced_ms_ago]
      properties:
        ticket: {$ref: "#/components/schemas/Count", description: Keep a submit's first ticket for all of its retries.}
        term: {$ref: "#/components/schemas/Count", description: Send each attempt with the term of the leader that it goes to.}
        max_rows: {type: integer, minimum: 1, maximum: 1000000}
        has_limits:
          type: boolean
          description: There are limits on a batch's net change. A writer that cuts its own batches should then not send a backlog as one.
        fenced_ms_ago:
          type: [integer, "null"]
          minimum: 0
          description: At least this long has passed since `outcome` last called the id rejected. If your submit may have begun before that, see step 3 in clients/README.md.
        fence_may_be_older:
          type: boolean
          description: No node that answers knows when that was asked, so any longer may have passed.
        fence:
          type: [integer, "null"]
          minimum: 0
          description: That fence's place in the log, which names it.
        now_ms:
          type: [integer, "null"]
          minimum: 0
          description: The median of the ledger nodes' clocks, in milliseconds since 1970, if most are known.
        last_id: {$ref: "#/components/schemas/Id", description: The last saved id.}
        reading:
          type: array
          description: The submits that have a request at the leader whose close is not in the log yet, unless that has been silent for over 4 s.
          items: {type: string, pattern: "^[0-9a-f]{32}$"}
        held:
          type: [object, "null"]
          description: The newest batch in the leader's log. If it is yours, those rows need not be sent again.
          required: [submit, rows]
          properties:
            submit: {type: string, pattern: "^[0-9a-f]{32}$"}
            rows: {$ref: "#/components/schemas/Count"}

    Answer:
      oneOf:
        - $ref: "#/components/schemas/Saved"
        - $ref: "#/components/schemas/Rejected"
        - $ref: "#/components/schemas/Retry"
      discriminator:
        propertyName: outcome
        mapping:
          saved: "#/components/schemas/Saved"
          rejected: "#/components/schemas/Rejected"
          retry: "#/components/schemas/Retry"
    Saved:
      type: object
      description: The root is published, and a majority of ledger nodes holds the batch durably.
      required: [outcome, batch, root, header]
      properties:
        outcome: {type: string, const: saved}
        batch: {$ref: "#/components/schemas/BatchNumber"}
        root: {$ref: "#/components/schemas/Bytes32"}
        header: {$ref: "#/components/schemas/SignedHeader", description: Keep the newest for `rootbook-seen`.}
    Rejected:
      type: object
      description: Nothing changed, and no attempt with this ticket can ever apply.
      required: [outcome, reason]
      properties:
        outcome: {type: string, const: rejected}
        reason: {$ref: "#/components/schemas/Reason"}
        shortfalls:
          type: array
          description: The first 10,000 entries that the batch overdraws. Only the attempt that was rejected has them, and no retry of it.
          items:
            type: object
            required: [row, amount]
            properties:
              row: {$ref: "#/components/schemas/Count", description: The entry's first debit.}
              amount: {type: string, description: "How far below zero the batch would take it, as a decimal."}
        breaches:
          type: array
          description: The first 2,000 limits that the batch breaks, that of `reason` first. An approval waives them all. A node that has restarted since the rejection may know none.
          items: {$ref: "#/components/schemas/Reason"}
    RejectedFile:
      type: object
      description: Nothing changed, and neither this call nor any earlier one for the id can ever apply.
      required: [outcome, reason, message, ticket]
      properties:
        outcome: {type: string, const: rejected}
        reason: {$ref: "#/components/schemas/Reason"}
        message: {type: string, description: "For people, with the line at fault."}
        ticket: {$ref: "#/components/schemas/Count", description: For a new call with the same id.}
    Retry:
      type: object
      description: This attempt decided nothing. Find the leader, and send it again with the same ticket. A chunk that fails its hash also gives this.
      required: [outcome]
      properties:
        outcome: {type: string, const: retry}
    Reason:
      type: object
      description: "`clients/README.md` gives the rule behind each code, and its fields."
      required: [code]
      properties:
        code:
          type: string
          enum: [overdraft, overflow, duplicate, bad_account, bad_asset, negative_balance, too_many_assets,
            too_many_rows, unreadable, saved_with_other_rows, saved_with_other_note, id_too_low, id_too_high,
            not_after, after_rejected, fenced, asset_not_allowed, too_much_in, too_much_out, too_much_owed, unbalanced]
        asset: {type: string, description: The asset whose limit the batch breaks.}
        amount: {type: string, description: "What the batch adds, removes or would leave owed, as a decimal."}
        most: {type: string, description: The limit on that.}
        change: {type: string, description: "How far the batch moves the asset's total, perhaps with a minus sign."}
        flow: {type: string, description: The flow that it states.}
        row: {$ref: "#/components/schemas/Count", description: "The row at fault, from 0."}
        first_row: {$ref: "#/components/schemas/Count", description: The row that `row` repeats.}
        limit: {$ref: "#/components/schemas/Count"}
        batch: {$ref: "#/components/schemas/BatchNumber", description: What the id is saved as.}
        after: {$ref: "#/components/schemas/Id", description: The id that the request had to follow.}
        last_id: {$ref: "#/components/schemas/Id", description: The last saved id.}
        highest_id: {$ref: "#/components/schemas/Id", description: The highest id that may come next.}

    Status:
      type: object
      required: [name, role, state, batch, root, id, leader, detail, term, archived, signing_keys, timings]
      properties:
        name: {type: string}
        role: {type: string, const: ledger}
        state: {type: string, enum: [joining, ready, stale, halted]}
        batch: {type: [integer, "null"], description: The newest published batch that it holds.}
        root: {type: [string, "null"], pattern: "^[0-9a-f]{64}$"}
        id: {type: [integer, "null"]}
        time_ms: {$ref: "#/components/schemas/Time", description: The time in that batch's header.}
        leader: {type: boolean}
        detail: {type: [string, "null"], description: "Why it is in its state, for people."}
        lacks: {type: string, description: "`signing-key` if it is level and votes, but cannot sign."}
        term: {$ref: "#/components/schemas/Count"}
        archived: {type: [integer, "null"], description: The newest batch that its archive has synced.}
        stored: {$ref: "#/components/schemas/BatchNumber", description: "The store has every batch up to this one. It is left out while the node cannot tell, and falls if the store is put back."}
        stored_id: {type: integer, minimum: 0, description: "The id of that batch. Keep every later batch, since a restore may need it again."}
        version: {type: [string, "null"], description: "Its release and commit."}
        largest_batch: {type: integer, minimum: 0, description: "From a server with a tree: the rows in a batch that its memory is shared out for."}
        stored_earlier: {type: integer, description: "Until the store has answered: a batch that it had some time before."}
        queue_lacks_inodes: {type: boolean, description: "It takes no batch, since those that wait for the store have used up its inodes."}
        store_trouble: {type: string, description: "For people: why it cannot store batches, if it cannot."}
        approved: {type: array, items: {type: integer, minimum: 0}, description: "From the leader: the ids that have an approval."}
        signing_keys: {type: array, items: {$ref: "#/components/schemas/Bytes32"}}
        rejected: {type: string, description: "For people: the first id after the last saved one that was rejected, and why, or the exchange's own reason for stopping. Auditors are not told."}
        witnessed: {type: boolean, description: Whether somebody has vouched since its start that its history is not an old one.}
        doubted_term: {type: integer, description: 'No command of this term or an earlier one is sealed, since most ledger nodes restarted in it.'}
        awaited:
          type: object
          description: Until then, the members that it waits for, and why.
          additionalProperties: {type: string, enum: [silent, empty, uncheckable, refuses_our_key, lost_rejection]}
        relayed: {type: boolean, description: Whether it knows that this ledger has had a follower.}
        sent_bytes: {$ref: "#/components/schemas/Count", description: "To other members, since it started."}
        timings:
          type: array
          description: The newest batches first.
          items:
            type: object
            required: [batch, stages_us]
            properties:
              batch: {$ref: "#/components/schemas/BatchNumber"}
              stages_us:
                type: object
                description: Microseconds from the first stage that this node saw.
                additionalProperties: {$ref: "#/components/schemas/Count"}

    Recent:
      type: object
      required: [roots, auditors]
      properties:
        slice_bits: {type: [integer, "null"], description: From the newest root's header.}
        roots:
          type: array
          description: Newest first.
          items:
            type: object
            required: [batch, id, root, time_ms, cosigners, is_cosigned, cosigned_ms]
            properties:
              batch: {$ref: "#/components/schemas/BatchNumber"}
              id: {$ref: "#/components/schemas/Id"}
              root: {$ref: "#/components/schemas/Bytes32"}
              time_ms: {$ref: "#/components/schemas/Time"}
              age_ms: {type: [integer, "null"], description: "How long this node has had the batch, if this process saw it arrive."}
              cosigners: {$ref: "#/components/schemas/Count"}
              is_cosigned: {type: boolean, description: Whether they meet the trust file's demands.}
              cosigned_ms: {type: [integer, "null"], description: "How long that took from its close, if this process saw it."}
        auditors:
          type: array
          description: The newest cosignature that was timed under each key.
          items:
            type: object
            required: [key, batch, latency_ms]
            properties:
              key: {$ref: "#/components/schemas/Bytes32"}
              batch: {$ref: "#/components/schemas/BatchNumber"}
              latency_ms: {$ref: "#/components/schemas/Count"}

    Pins:
      type: object
      required: [pins]
      properties:
        pins:
          type: array
          description: Oldest first.
          items:
            type: object
            required: [batch, time_ms, root, until_ms]
            properties:
              batch: {$ref: "#/components/schemas/BatchNumber"}
              time_ms: {$ref: "#/components/schemas/Time"}
              root: {$ref: "#/components/schemas/Bytes32"}
              until_ms: {$ref: "#/components/schemas/Time", description: The earliest time at which it may go.}
    Token:
      type: string
      pattern: "^52425701([0-9a-fA-F]{2})+$"
      description: A link's `token`. In a binary request, its bytes follow the tags. It is ignored while links last for ever.
    ProofRequest:
      type: object
      required: [tags]
      additionalProperties: false
      properties:
        tags: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Bytes32"}}
        batch: {type: [integer, "null"], minimum: 0, description: "Any batch that is kept. Left out, the newest."}
        token: {$ref: "#/components/schemas/Token"}
    ProofAnswer:
      type: object
      required: [batch, root, stale, balances, proof]
      properties:
        batch: {$ref: "#/components/schemas/BatchNumber"}
        root: {$ref: "#/components/schemas/Bytes32"}
        stale: {type: boolean, description: The server could not tell that it was within 2 batches of the ledger. With cosigned=true it is also set if a later root exists.}
        balances:
          type: array
          description: 'One for each tag, in order. "0" means absent.'
          items: {$ref: "#/components/schemas/Amount"}
        proof: {$ref: "#/components/schemas/Hex"}
    Attested:
      type: object
      required: [header, handovers, cosignatures]
      properties:
        header: {$ref: "#/components/schemas/SignedHeader"}
        handovers:
          type: array
          description: The headers that changed the ledger's key, oldest first.
          items: {$ref: "#/components/schemas/SignedHeader"}
        cosignatures: {type: array, items: {$ref: "#/components/schemas/Hex"}}
    Dated:
      type: object
      required: [batch, time_ms]
      properties:
        batch: {$ref: "#/components/schemas/BatchNumber"}
        time_ms: {$ref: "#/components/schemas/Time"}
    Moment:
      type: object
      description: It has `next` if settled, `newest` if unsettled, `genesis` if before that, and otherwise `next_kept`.
      required: [state]
      properties:
        state: {type: string, enum: [settled, unsettled, before_genesis, expired, in_gap]}
        next: {$ref: "#/components/schemas/Attested"}
        newest: {$ref: "#/components/schemas/Dated"}
        genesis: {$ref: "#/components/schemas/Dated"}
        next_kept: {$ref: "#/components/schemas/Dated"}
    ChangesRequest:
      type: object
      description: Name each end by a time or by a batch. With no second end, it is the newest batch, and the answer is 503 unless that is stored within 5 s.
      required: [tags]
      properties:
        tags: {type: array, minItems: 1, uniqueItems: true, items: {$ref: "#/components/schemas/Bytes32"}}
        token: {$ref: "#/components/schemas/Token"}
        from_ms: {$ref: "#/components/schemas/Time"}
        from_batch: {$ref: "#/components/schemas/BatchNumber"}
        to_ms: {$ref: "#/components/schemas/Time"}
        to_batch: {$ref: "#/components/schemas/BatchNumber"}
    Changes:
      type: object
      required: [from_batch, to_batch, from_ms, to_ms, balances, changes, signature]
      properties:
        from_batch: {$ref: "#/components/schemas/BatchNumber"}
        to_batch: {$ref: "#/components/schemas/BatchNumber"}
        from_ms: {type: [integer, "null"], description: As it was asked for.}
        to_ms: {type: [integer, "null"], description: As it was asked for.}
        balances:
          type: array
          description: Each tag's balance at `from_batch`.
          items: {$ref: "#/components/schemas/Amount"}
        changes:
          type: array
          description: By batch and then by asset, each with the new balance.
          items:
            type: object
            required: [batch, id, time_ms, asset, balance]
            properties:
              batch: {$ref: "#/components/schemas/BatchNumber"}
              id: {$ref: "#/components/schemas/Id"}
              time_ms: {$ref: "#/components/schemas/Time"}
              asset: {type: string}
              balance: {$ref: "#/components/schemas/Amount"}
        signature: {$ref: "#/components/schemas/Hex"}
    AttestedAnswer:
      type: object
      description: The fields of `ProofAnswer` and of `Attested`.
      required: [batch, root, stale, balances, proof, header, handovers, cosignatures]
      properties:
        batch: {$ref: "#/components/schemas/ProofAnswer/properties/batch"}
        root: {$ref: "#/components/schemas/ProofAnswer/properties/root"}
        stale: {$ref: "#/components/schemas/ProofAnswer/properties/stale"}
        balances: {$ref: "#/components/schemas/ProofAnswer/properties/balances"}
        proof: {$ref: "#/components/schemas/ProofAnswer/properties/proof"}
        header: {$ref: "#/components/schemas/Attested/properties/header"}
        handovers: {$ref: "#/components/schemas/Attested/properties/handovers"}
        cosignatures: {$ref: "#/components/schemas/Attested/properties/cosignatures"}
        behind: {type: integer, minimum: 0, description: Only with `cosigned=true`. How many later batches the server has.}
        was_newest: {type: boolean, description: Only with `cosigned=true`. No later root existed when the request came.}
    Trust:
      type: object
      description: "`docs/spec.md` says what each field demands."
      required: [version, ledger, ledger_keys, auditors, require]
      properties:
        version: {type: integer, const: 1}
        ledger: {$ref: "#/components/schemas/Bytes32"}
        ledger_keys:
          type: array
          items:
            type: object
            required: [key]
            properties:
              key: {$ref: "#/components/schemas/Bytes32"}
              last_batch: {$ref: "#/components/schemas/BatchNumber"}
              certifies: {type: boolean}
        auditors:
          type: array
          items:
            type: object
            required: [name, key, form]
            properties:
              name: {type: string}
              key: {$ref: "#/components/schemas/Bytes32"}
              form: {type: string, enum: [open, blind]}
              groups: {type: array, items: {type: string}}
              last_batch: {$ref: "#/components/schemas/BatchNumber"}
        require:
          type: array
          items:
            type: object
            required: [at_least]
            properties:
              at_least: {$ref: "#/components/schemas/Count"}
              open: {type: boolean}
              group: {type: string}
