openapi: 3.1.0
info:
  title: parareal
  version: "1"
  description: >
    Every node serves this API for the whole cluster. A client that gets 503 or no answer tries
    another node; every request is safe to repeat. Later versions may add response fields.
    Every GET operation also answers HEAD.
    A request with the header `Parareal-Cluster-Id` gets 503 from a node of any other cluster.
    `x-access` is the lowest role that may call an operation: viewer, analyst, owner (the analyst
    who owns the run or data set in the path) or operator. Any lower role gets 403.
servers:
  - url: http://127.0.0.1:7401
security:
  - bearerToken: []

paths:
  /:
    get:
      operationId: getStatusPage
      summary: The status page. It holds no data, and asks for the token.
      security: []
      responses:
        "200":
          description: The page.
          content: { text/html: {} }
  /page/{file_name}:
    parameters:
      - { name: file_name, in: path, required: true, schema: { type: string } }
    get:
      operationId: getPageFile
      summary: A script, style sheet or icon of the status page.
      security: []
      responses:
        "200":
          description: The file.
          content: { text/javascript: {}, text/css: {}, image/svg+xml: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/health:
    get:
      operationId: getHealth
      summary: Whether this node has joined the cluster.
      security: []
      responses:
        "200":
          description: The node is ready.
          content: { application/json: { schema: { $ref: "#/components/schemas/Health" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster:
    get:
      operationId: getCluster
      x-access: viewer
      summary: The members, as this node sees them.
      responses:
        "200":
          description: The members.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/demand:
    get:
      operationId: getDemand
      x-access: viewer
      summary: The solve slots that the queue can use, whatever the cluster has at present.
      parameters:
        - name: deadline_at_ms
          in: query
          description: Asks for the fewest slots with which the queue ends by then, if any count does.
          schema: { $ref: "#/components/schemas/UnixTimeMs" }
      responses:
        "200":
          description: The demand.
          content:
            application/json:
              schema:
                type: object
                required: [demand_slots, compute_demand_slots, solve_slots, max_slots_per_solve, active_run_count]
                properties:
                  demand_slots: { type: integer }
                  compute_demand_slots: { type: integer, description: The part that the storage nodes do not provide. }
                  solve_slots: { type: integer, description: "Those of the live, active nodes." }
                  max_slots_per_solve: { type: integer, description: Some node needs at least this many slots. }
                  active_run_count: { type: integer, description: The started and the queued runs that are not held. }
                  queued_run_count: { type: integer }
                  meets_deadline: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/{node_name}/mode:
    parameters:
      - { name: node_name, in: path, required: true, schema: { type: string } }
    put:
      operationId: setNodeMode
      x-access: operator
      summary: Drains, reactivates or permanently removes a node.
      description: >-
        Needs a majority of all nodes. After a 503, the change may still take effect. A removal
        drains a running node, and gets 503 until other nodes have hashed its data; the message then
        starts with "the removal awaits", and repeating the request on the same node continues the
        check. It gets 409 if the node is resumed or drained meanwhile, or if its runs would be left
        in one failure domain.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [mode]
              additionalProperties: false
              properties:
                mode: { $ref: "#/components/schemas/NodeMode" }
                additional_node_names:
                  type: array
                  items: { type: string }
                  description: Nodes that get the mode in the same change.
                expected_mode_versions:
                  type: object
                  additionalProperties: { type: integer, minimum: 0 }
                  description: >-
                    The `mode_version` that getCluster gave, by node name. The request gets 409 if one
                    differs. Without it, a request that timed out can undo a later one.
      responses:
        "200":
          description: The mode is set.
          content:
            application/json:
              schema:
                type: object
                required: [name, mode]
                properties:
                  name: { type: string }
                  mode: { $ref: "#/components/schemas/NodeMode" }
        default: { $ref: "#/components/responses/Error" }
  /v1/nodes/{node_name}/drain:
    parameters:
      - { name: node_name, in: path, required: true, schema: { type: string } }
    get:
      operationId: getDrainStatus
      x-access: viewer
      summary: Decides whether a draining node is safe to stop. A positive answer takes at least 2 s.
      responses:
        "200":
          description: >-
            It is safe if no run refers to it, active nodes in two failure domains have hashed its
            data, and a majority remains without all draining nodes.
          content:
            application/json:
              schema:
                type: object
                required: [name, safe_to_stop, reference_count, unverified_count]
                properties:
                  name: { type: string }
                  safe_to_stop: { type: boolean }
                  reference_count: { type: integer }
                  unverified_count:
                    type: integer
                    description: With the obstacle `unverified`, the blobs and runs that remain to be checked.
                  obstacle:
                    type: object
                    required: [code, message]
                    properties:
                      code: { enum: [not_draining, referenced, run_unavailable, majority_needed, unverified] }
                      message: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/blobs/{sha256}:
    parameters:
      - $ref: "#/components/parameters/Sha256"
    get:
      operationId: downloadUpload
      x-access: viewer
      summary: A blob that this node has, such as one of a planned job's `model_description`.
      responses:
        "200":
          description: The bytes, verified against the digest.
          content: { application/octet-stream: {} }
        "206":
          description: The bytes of the one range in the request's `Range` header.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: uploadBlob
      x-access: analyst
      summary: Uploads a model input of little-endian float64 values, or a blob of a bundle.
      description: >
        Requires Content-Length. The node keeps the blob for 10 minutes; send the job that refers to
        it to the same node. The deletion of that run ends the time early, unless the node had
        another upload or renewal of the blob. With the header `Parareal-Releasable: 1`, here or in
        a renewal, the deletion of any run with the blob may end it.
      parameters:
        - name: offset_bytes
          in: query
          description: >
            Resumes an interrupted upload: the body is the rest of the blob from this offset, which
            is at most `received_size_bytes`. A larger one gives 409.
          schema: { type: integer, minimum: 0, maximum: 17179869184, default: 0 }
      requestBody:
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The bytes have this digest and are stored.
          content:
            application/json:
              schema:
                type: object
                required: [sha256, size_bytes]
                properties:
                  sha256: { $ref: "#/components/schemas/Sha256" }
                  size_bytes: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/blobs/{sha256}/upload:
    parameters:
      - $ref: "#/components/parameters/Sha256"
    get:
      operationId: getUploadStatus
      x-access: analyst
      summary: Where an interrupted upload to this node can resume.
      description: A node keeps the leading bytes of a blob above 32 MiB for 2 minutes, or until it restarts.
      responses:
        "200":
          description: The offset, which is 0 if there is nothing to resume.
          content:
            application/json:
              schema:
                type: object
                required: [received_size_bytes]
                properties:
                  received_size_bytes: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/blobs/renew:
    post:
      operationId: renewUploads
      x-access: analyst
      summary: Keeps uploaded blobs for another 10 minutes, and lists those that the node lacks.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sha256s]
              properties:
                sha256s: { type: array, items: { $ref: "#/components/schemas/Sha256" } }
                search:
                  type: boolean
                  default: false
                  description: The node first copies the blobs that it lacks from any live node.
      responses:
        "200":
          description: The blobs are renewed, except those in `missing`, which need an upload.
          content:
            application/json:
              schema:
                type: object
                required: [missing]
                properties:
                  missing: { type: array, items: { $ref: "#/components/schemas/Sha256" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/data-sets:
    get:
      operationId: listDataSets
      x-access: viewer
      summary: All data sets, oldest first; see data-sets.md.
      responses:
        "200":
          description: Their statuses, without descriptions and lists of blobs.
          content:
            application/json:
              schema:
                type: object
                required: [data_sets]
                properties:
                  data_sets: { type: array, items: { $ref: "#/components/schemas/DataSet" } }
                  degraded_record_count:
                    type: integer
                    description: The records of data sets and tokens that lack holders or are unavailable. Absent if 0.
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: openDataSet
      x-access: analyst
      summary: Begins or resumes an import. It creates the data set unless the name has one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$" }
                owner: { type: string }
                copies: { type: integer, minimum: 2, maximum: 16, description: "By default, a majority of the storage nodes, from 3 to 9." }
                temporary: { type: boolean, description: It is deleted with its last run. }
                request_id:
                  type: string
                  minLength: 1
                  maxLength: 256
                  description: Unique to this request and its repetitions, which get 409 once the data set is deleted.
      responses:
        "200":
          description: The status, with `blobs` if the data set is complete.
          content: { application/json: { schema: { $ref: "#/components/schemas/DataSet" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/data-sets/{data_set}:
    parameters:
      - $ref: "#/components/parameters/DataSet"
    get:
      operationId: getDataSet
      x-access: viewer
      summary: The status of a data set.
      parameters:
        - { name: blobs, in: query, description: 1 adds `blobs`., schema: { enum: [0, 1] } }
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/DataSet" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteDataSet
      x-access: owner
      summary: Deletes a data set. Answers 409 while a run needs it.
      description: Prefer the ID, since a delayed request for a name could delete a later import.
      responses:
        "200":
          description: It is deleted.
          content:
            application/json:
              schema: { type: object, properties: { deleted: { const: true } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/data-sets/{data_set}/blobs:
    parameters:
      - $ref: "#/components/parameters/DataSet"
    post:
      operationId: storeDataSetBlobs
      x-access: owner
      summary: Has storage nodes copy, hash and keep blobs that they or this node have.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [blobs]
              properties:
                blobs: { type: array, maxItems: 64, items: { $ref: "#/components/schemas/Blob" } }
      responses:
        "200":
          description: Upload those in `missing` to this node, and repeat the request.
          content: { application/json: { schema: { $ref: "#/components/schemas/MissingBlobs" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/data-sets/{data_set}/blobs/{sha256}:
    parameters:
      - $ref: "#/components/parameters/DataSet"
      - $ref: "#/components/parameters/Sha256"
    get:
      operationId: downloadDataSetBlob
      x-access: viewer
      summary: An array, an index or a part of the data set.
      responses:
        "200":
          description: The bytes, verified against the digest.
          content: { application/octet-stream: {} }
        "206":
          description: The bytes of the one range in the request's `Range` header.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/data-sets/{data_set}/content:
    parameters:
      - $ref: "#/components/parameters/DataSet"
    put:
      operationId: completeDataSet
      x-access: owner
      summary: Completes an import. Answers 409 if the data set has other content.
      description: >
        `sha256` names an upload to this node: a JSON object with `description`, any object of up to
        256 KiB, and `blobs`, up to 65,536 elements as in storeDataSetBlobs.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sha256]
              properties:
                sha256: { $ref: "#/components/schemas/Sha256" }
      responses:
        "200":
          description: It is complete, unless `missing` lists blobs that must be stored first.
          content: { application/json: { schema: { $ref: "#/components/schemas/MissingBlobs" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/models/{model_name}:
    parameters:
      - { name: model_name, in: path, required: true, schema: { type: string } }
    get:
      operationId: getRegisteredModel
      x-access: viewer
      summary: Bundles a registered model. Jobs that give its digest all get that version, or a refusal.
      responses:
        "200":
          description: The bundle's digest.
          content:
            application/json:
              schema:
                type: object
                required: [name, sha256]
                properties:
                  name: { type: string }
                  sha256: { $ref: "#/components/schemas/Sha256" }
        default: { $ref: "#/components/responses/Error" }
  /v1/plan:
    post:
      operationId: planJobs
      x-access: analyst
      summary: Validates jobs, and predicts finish time, work and storage beside the active runs.
      description: >
        Without `solve_slots` and `job=1`, it refuses a job that fits no node, as a submission does.
      parameters:
        - name: sample
          in: query
          description: With 0, no solver is timed and no duration is predicted.
          schema: { type: integer, enum: [0, 1], default: 1 }
        - name: job
          in: query
          description: 1 adds `details` to each job.
          schema: { type: integer, enum: [0, 1], default: 0 }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [jobs]
              additionalProperties: false
              properties:
                jobs:
                  type: array
                  minItems: 1
                  maxItems: 20000
                  items: { $ref: "#/components/schemas/Job" }
                solve_slots:
                  type: integer
                  minimum: 1
                  maximum: 1000000
                  description: Predicts for so many slots in all, instead of the live ones.
                deadline_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
                peer_serial_durations_s:
                  type: array
                  items: { type: number, exclusiveMinimum: 0 }
                  description: >
                    The first job's serial_duration_s in plans from randomly chosen nodes. Their mean
                    speed then stands for the cluster's, instead of this node's.
      responses:
        "200":
          description: The prediction. Nothing is submitted.
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs:
    get:
      operationId: listRuns
      x-access: viewer
      summary: The runs that are not deleted, oldest first. Above 17 nodes, a new one can be missing.
      parameters:
        - name: node
          in: query
          description: Adds node_reference_count for the node with this name.
          schema: { type: string }
        - name: active
          in: query
          description: 1 omits the ended runs, and saves the quorum read of each.
          schema: { type: integer, enum: [0, 1] }
        - { name: id_prefix, in: query, schema: { type: string, pattern: "^[0-9a-fA-F]+$" } }
        - name: name
          in: query
          description: A pattern for the whole name, with the shell's `*`, `?` and `[]`.
          schema: { type: string, minLength: 1 }
        - { name: owner, in: query, schema: { type: string, minLength: 1 } }
        - name: state
          in: query
          description: States, separated by commas. `held` selects the queued runs that are held.
          schema: { type: string }
        - { name: ensemble, in: query, description: Its ID or name., schema: { type: string, minLength: 1 } }
        - name: predecessor
          in: query
          description: Selects the continuations of this run.
          schema: { $ref: "#/components/schemas/RunId" }
        - name: limit
          in: query
          description: The size of a page. Without it, the answer has every matching run.
          schema: { type: integer, minimum: 1, maximum: 10000 }
        - name: cursor
          in: query
          description: The next_cursor of the previous page, which any node may have answered.
          schema: { type: string }
        - { name: order, in: query, schema: { enum: [oldest, newest], default: oldest } }
        - name: brief
          in: query
          description: 1 answers from the index alone, with BriefRun items. A state may then lag by a moment.
          schema: { type: integer, enum: [0, 1] }
      responses:
        "200":
          description: The runs.
          content:
            application/json:
              schema:
                type: object
                required: [runs]
                properties:
                  next_cursor: { type: string, description: Absent on the last page. }
                  run_count: { type: integer, description: Of the matching runs on all pages. }
                  state_counts:
                    type: object
                    description: Their number in each state that occurs. Held runs count as `held` only.
                    additionalProperties: { type: integer }
                  runs:
                    type: array
                    items:
                      anyOf:
                        - $ref: "#/components/schemas/Run"
                        - $ref: "#/components/schemas/BriefRun"
                        - $ref: "#/components/schemas/UnavailableRun"
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: submitRun
      x-access: analyst
      summary: Submits a job.
      description: >
        The same job with the same request_id is the same run. Another job with that request_id
        gets 409. A repetition may add `ensemble` to a run without one, or keys to its `settings`.
        With `ensemble`, the request ID of a member's retry gives that retry, if it has the job.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_id, job]
              additionalProperties: false
              properties:
                request_id: { type: string, minLength: 1, maxLength: 256 }
                overrides_sha256:
                  $ref: "#/components/schemas/Sha256"
                  description: >
                    Stored unchanged. With it, `parareal submit` recognizes the job file of a
                    continuation whose predecessor is gone.
                input_report:
                  type: array
                  items: { type: string }
                  description: >
                    How the inputs were read, in sections of text. Results include it. It is not part
                    of the job, so a repeated submission keeps the first one.
                ensemble: { $ref: "#/components/schemas/EnsembleMember" }
                job: { $ref: "#/components/schemas/Job" }
      responses:
        "200":
          description: A majority of the run's record holders has the job. Includes `warnings`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}:
    parameters:
      - $ref: "#/components/parameters/RunId"
    get:
      operationId: getRun
      x-access: viewer
      summary: A run's status, never older than an earlier answer of any node.
      parameters:
        - name: job
          in: query
          description: 1 adds `job`, `problem`, `model_version`, the bounds and budgets, and the `state_*` fields.
          schema: { type: integer, enum: [0, 1] }
        - name: activity
          in: query
          description: 1 adds `activity`.
          schema: { type: integer, enum: [0, 1] }
      responses:
        "200":
          description: The run.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateRun
      x-access: owner
      parameters:
        - { name: expected_state, in: query, schema: { $ref: "#/components/schemas/ExpectedState" } }
      summary: Changes a run's priority, deadline or retention, durably.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                priority: { $ref: "#/components/schemas/Priority" }
                deadline: { type: [string, "null"], description: As in the job; null removes it. }
                retention_days:
                  type: [number, "null"]
                  description: Counted from the run's end; null keeps the run until it is deleted.
                expected_control_version: { $ref: "#/components/schemas/ExpectedControlVersion" }
      responses:
        "200":
          description: The run.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRun
      x-access: owner
      parameters:
        - { name: expected_state, in: query, schema: { $ref: "#/components/schemas/ExpectedState" } }
      summary: Cancels the run if it is running, and removes its data.
      responses:
        "200":
          description: The run is deleted.
          content:
            application/json:
              schema:
                type: object
                required: [run_id, deleted]
                properties:
                  run_id: { $ref: "#/components/schemas/RunId" }
                  deleted: { const: true }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/cancel:
    parameters:
      - $ref: "#/components/parameters/RunId"
    post:
      operationId: cancelRun
      x-access: owner
      parameters:
        - { name: expected_state, in: query, schema: { $ref: "#/components/schemas/ExpectedState" } }
      summary: Cancels a run. One that has already ended keeps its outcome.
      responses:
        "200":
          description: The run, with its outcome.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/hold:
    parameters:
      - $ref: "#/components/parameters/RunId"
    post:
      operationId: holdRun
      x-access: owner
      parameters:
        - { name: expected_state, in: query, schema: { $ref: "#/components/schemas/ExpectedState" } }
      summary: Frees a run's slots, and keeps its saved slices. It has no effect on a run that has ended.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/HoldRequest" } } }
      responses:
        "200":
          description: The run.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/release:
    parameters:
      - $ref: "#/components/parameters/RunId"
    post:
      operationId: releaseRun
      x-access: owner
      parameters:
        - { name: expected_state, in: query, schema: { $ref: "#/components/schemas/ExpectedState" } }
      summary: Lets a held run continue from its saved slices.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/HoldRequest" } } }
      responses:
        "200":
          description: The run.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/retry:
    parameters:
      - $ref: "#/components/parameters/RunId"
    post:
      operationId: retryRun
      x-access: owner
      summary: Makes a new run of a failed or cancelled one, which reuses its saved slices.
      description: >
        Also retries the continuations that waited for the run, recursively, with their holds.
        Repeating the request gives the same runs. Any other run gets 409.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                request_id:
                  { type: string, minLength: 1, maxLength: 256, description: "Default: retry/{run_id}." }
      responses:
        "200":
          description: The new run, with `continuations` and `warnings`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Run" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/model:
    parameters:
      - $ref: "#/components/parameters/RunId"
    post:
      operationId: attachModel
      x-access: owner
      summary: Gives a bundle to a plug-in's run that an earlier release stored without one.
      description: >
        The node first solves the run's last saved slice, and answers 409 unless the bits are equal.
        Repeat the request at the same node while `attached` is false.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                model_bundle: { $ref: "#/components/schemas/ModelBundle" }
      responses:
        "200":
          description: Once the bundle is attached, also the run's status.
          content:
            application/json:
              schema:
                type: object
                required: [run_id, attached]
                additionalProperties: true
                properties:
                  run_id: { $ref: "#/components/schemas/RunId" }
                  attached: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/slices:
    parameters:
      - $ref: "#/components/parameters/RunId"
    get:
      operationId: listSlices
      x-access: viewer
      summary: The saved slices with their certificates, in time order and without gaps.
      parameters:
        - name: from
          in: query
          description: The first slice index.
          schema: { type: integer, minimum: 0, maximum: 4096, default: 0 }
        - name: wait_s
          in: query
          description: Waits up to this long for slice `from` to be saved or the run to end.
          schema: { type: number, minimum: 0, maximum: 60, default: 0 }
      responses:
        "200":
          description: Every saved slice from `from` on; possibly none.
          content: { application/json: { schema: { $ref: "#/components/schemas/SliceList" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/logs:
    parameters:
      - $ref: "#/components/parameters/RunId"
    get:
      operationId: getLogs
      x-access: viewer
      summary: The output of the run's model, ordered by slice, start of the task, and offset.
      parameters:
        - { name: slice, in: query, description: Only this slice's., schema: { type: integer, minimum: 0 } }
        - name: cursor
          in: query
          description: >-
            From an earlier response of any node, to get only newer entries. An entry can repeat, so
            skip one that does not end after the last one of its stream.
          schema: { type: string }
        - name: wait_s
          in: query
          description: Waits up to this long for an entry, or for an active run to end.
          schema: { type: number, minimum: 0, maximum: 60, default: 0 }
      responses:
        "200":
          description: The log.
          content:
            application/json:
              schema:
                type: object
                required: [state, entries, cursor, unanswered_nodes]
                properties:
                  state: { type: string, description: The run's. }
                  cursor: { type: string }
                  unanswered_nodes: { type: array, items: { type: string }, description: Holders whose copies were not read. }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [slice_index, task, tile, node, started_at_ms, stream_id, offset_bytes, size_bytes, text]
                      properties:
                        slice_index: { type: integer }
                        task: { type: string, examples: [fine, coarse] }
                        tile: { type: boolean, description: The worker was a gang's member, and may have solved only a tile. }
                        node: { type: string }
                        started_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
                        stream_id: { type: string, description: Identifies one worker during one task. }
                        offset_bytes: { type: integer, description: In the stream. A gap is output that was dropped. }
                        size_bytes: { type: integer }
                        text: { type: string, description: With U+FFFD for bytes that are not UTF-8. }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/delivery:
    parameters:
      - $ref: "#/components/parameters/RunId"
    get:
      operationId: getDelivery
      x-access: viewer
      summary: What the store of the job's deliver_to has of the run. 409 for a job without that key.
      parameters:
        - name: wait_s
          in: query
          description: Waits up to this long for the state `delivered`.
          schema: { type: number, minimum: 0, maximum: 60, default: 0 }
      responses:
        "200":
          description: The delivery.
          content: { application/json: { schema: { $ref: "#/components/schemas/Delivery" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/runs/{run_id}/blobs/{sha256}:
    parameters:
      - $ref: "#/components/parameters/RunId"
      - $ref: "#/components/parameters/Sha256"
    get:
      operationId: downloadBlob
      x-access: viewer
      summary: A saved output, start state or input of the run, as little-endian float64, or a blob of its model.
      description: A node that has no copy first fetches one, so a holder answers soonest. A state that thinning has released gives 409.
      parameters:
        - name: size_bytes
          in: query
          description: Returns only this many leading bytes, such as a state's surface layer.
          schema: { type: integer, minimum: 0, maximum: 17179869184 }
      responses:
        "200":
          description: The bytes, verified against the digest.
          content: { application/octet-stream: {} }
        "206":
          description: The bytes of the one range in the request's `Range` header.
          content: { application/octet-stream: {} }
        default: { $ref: "#/components/responses/Error" }
  /v1/identity:
    get:
      operationId: getIdentity
      x-access: viewer
      summary: The role of the request's token, and its name and owner unless it is the cluster's.
      responses:
        "200":
          description: The identity.
          content:
            application/json:
              schema:
                type: object
                required: [role]
                properties:
                  role: { $ref: "#/components/schemas/TokenRole" }
                  name: { type: string }
                  owner: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens:
    get:
      operationId: listTokens
      x-access: operator
      summary: The named tokens that are not revoked, oldest first.
      responses:
        "200":
          description: The tokens.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: { type: array, items: { $ref: "#/components/schemas/Token" } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: issueToken
      x-access: operator
      summary: Creates a named token durably. 409 if another token has that name.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: { type: string, description: Like a data set's. }
                owner: { type: string, minLength: 1, description: Of all that the token creates. The default is `name`. }
                role: { $ref: "#/components/schemas/TokenRole", default: analyst }
                secret:
                  type: string
                  pattern: "^[0-9a-fA-F]{64}$"
                  description: 32 random bytes. Give them to make the request repeatable; by default, the node draws them. A revoked secret gets 409.
      responses:
        "200":
          description: The token, with `token`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens/{token}:
    parameters:
      - { name: token, in: path, required: true, description: A name or an ID., schema: { type: string } }
    get:
      operationId: getToken
      x-access: operator
      summary: A named token, without its secret.
      responses:
        "200":
          description: The token.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: revokeToken
      x-access: operator
      summary: Answers after about 3 s, once no node accepts the token. Only a request with its ID is repeatable.
      responses:
        "200":
          description: The token is revoked.
          content:
            application/json:
              schema: { type: object, required: [revoked], properties: { revoked: { const: true } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/ensembles:
    get:
      operationId: listEnsembles
      x-access: viewer
      summary: All ensembles that have a run, oldest first.
      responses:
        "200":
          description: The ensembles, without their members.
          content:
            application/json:
              schema:
                type: object
                required: [ensembles]
                properties:
                  ensembles: { type: array, items: { $ref: "#/components/schemas/Ensemble" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/ensembles/{ensemble}:
    parameters:
      - $ref: "#/components/parameters/Ensemble"
    get:
      operationId: getEnsemble
      x-access: viewer
      summary: An ensemble's state, and each member's run and settings.
      responses:
        "200":
          description: The ensemble, with its members.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ensemble" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/ensembles/{ensemble}/cancel:
    parameters:
      - $ref: "#/components/parameters/Ensemble"
    post:
      operationId: cancelEnsemble
      x-access: analyst
      summary: Cancels all active members. It needs the token of the owner of all members, or of an operator.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                run_ids:
                  type: array
                  items: { $ref: "#/components/schemas/RunId" }
                  description: Only these members, so that a delayed request cancels no later retry.
      responses:
        "200":
          description: The ensemble, with its members.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ensemble" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/trace:
    get:
      operationId: getTrace
      x-access: viewer
      summary: This node's recent tasks in the Chrome trace event format.
      responses:
        "200":
          description: The trace.
          content: { application/json: { schema: { $ref: "#/components/schemas/Trace" } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      x-access: viewer
      summary: This node's metrics in the Prometheus text format.
      responses:
        "200":
          description: The metrics.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }
  /metrics/cluster:
    get:
      operationId: getClusterMetrics
      x-access: viewer
      summary: Metrics of the whole cluster. It reads the records of all active runs and of up to 2,000 ended ones, so scrape it from one or two nodes.
      responses:
        "200":
          description: The metrics.
          content: { text/plain: {} }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearerToken: { type: http, scheme: bearer }
  parameters:
    Ensemble:
      name: ensemble
      in: path
      required: true
      description: Its ID, or its name unless several ensembles have that (409).
      schema: { type: string, minLength: 1 }
    DataSet:
      { name: data_set, in: path, required: true, description: A name or an ID., schema: { type: string } }
    RunId:
      { name: run_id, in: path, required: true, schema: { $ref: "#/components/schemas/RunId" } }
    Sha256:
      { name: sha256, in: path, required: true, schema: { $ref: "#/components/schemas/Sha256" } }
  responses:
    Error:
      description: >
        400 invalid_argument, 401 unauthenticated, 403 permission_denied, 404 not_found,
        409 conflict, 413 and 431 too_large, 429 resource_exhausted (a limit of the cluster, such as
        disk space), or 503 unavailable (try another node, or this one later).
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }
  schemas:
    RunId: { type: string, pattern: "^[0-9a-f]{16}$" }
    Sha256: { type: string, pattern: "^[0-9a-f]{64}$" }
    TokenRole: { enum: [viewer, analyst, operator] }
    Token:
      type: object
      required: [token_id, name, owner, role, created_at_ms]
      properties:
        token_id: { $ref: "#/components/schemas/RunId" }
        name: { type: string }
        owner: { type: string }
        role: { $ref: "#/components/schemas/TokenRole" }
        created_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        token: { type: string, description: The bearer token. Only issueToken returns it. }
    UnixTimeMs: { type: integer, description: Milliseconds since 1970-01-01T00:00:00Z. }
    Strings: { type: array, items: { type: string } }
    NodeMode: { enum: [active, draining, removed] }
    Priority: { enum: [low, normal, urgent] }
    RunState:
      enum: [queued, running, complete, failed, cancelled]
      description: >
        A `queued` run waits for its turn or, with `awaits_predecessor`, for the run `predecessor_run_id`.
        The tasks of a `running` run may still wait for a solve slot, which `activity` shows.
    BriefRun:
      type: object
      required: [run_id, name, owner, state, priority, submitted_at_ms]
      description: It has the fields of Run that describe neither progress nor results.
      additionalProperties: true
      not: { required: [accepted_count] }
      properties:
        run_id: { $ref: "#/components/schemas/RunId" }
        state: { $ref: "#/components/schemas/RunState" }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { type: string }
        message: { type: string }
    Blob:
      type: object
      required: [sha256, size_bytes]
      properties:
        sha256: { $ref: "#/components/schemas/Sha256" }
        size_bytes: { type: integer }
    MissingBlobs:
      type: object
      required: [missing]
      properties:
        missing: { type: array, items: { $ref: "#/components/schemas/Sha256" } }
    DataSet:
      type: object
      description: One whose record cannot be read has only the required fields.
      required: [data_set_id, state]
      properties:
        data_set_id: { $ref: "#/components/schemas/RunId" }
        name: { type: string }
        owner: { type: string }
        state: { enum: [incomplete, complete, unavailable, damaged, lost] }
        temporary: { type: boolean }
        created_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        copies: { type: integer }
        blob_count: { type: integer }
        size_bytes: { type: integer, description: Of one copy; 0 while it is incomplete. }
        degraded_blob_count: { type: integer, description: Blobs that await further copies. }
        unavailable_blob_count: { type: integer, description: Blobs that no live storage node has. }
        unavailable_sha256s: { type: array, items: { $ref: "#/components/schemas/Sha256" } }
        run_ids: { type: array, items: { $ref: "#/components/schemas/RunId" } }
        description: { type: object, additionalProperties: true }
        blobs: { type: array, items: { $ref: "#/components/schemas/Blob" } }
    Health:
      type: object
      required: [status]
      properties:
        status: { const: ready }
        alive_node_count: { type: integer, description: Only with the token. }
        version: { type: string, description: Only with the token. }
    Cluster:
      type: object
      required: [answering_node, nodes]
      properties:
        answering_node: { type: string }
        cluster_id: { type: string, description: 16 hexadecimal digits. }
        active_run_count: { type: integer, description: The started and the queued runs. }
        queued_run_count: { type: integer, description: Those that wait for their turn. }
        active_run_limit: { type: integer }
        started_run_limit: { type: integer }
        reserved_disk_bytes: { type: integer, description: The storage that the active runs need. }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
    Node:
      type: object
      required:
        [name, api_url, address, failure_domain, alive, mode, solve_slots, free_disk_bytes, models, load]
      properties:
        name: { type: string }
        api_url: { type: string }
        address: { type: string }
        failure_domain: { type: string }
        role: { enum: [storage, compute] }
        alive: { type: boolean }
        mode: { $ref: "#/components/schemas/NodeMode" }
        mode_version: { type: integer, description: Increases by some amount with each drain or resume. }
        fenced: { type: boolean, description: Its removal can no longer be cancelled. }
        solve_slots: { type: integer }
        free_disk_bytes: { type: integer }
        disk_full: { type: boolean, description: The node takes no work for lack of disk space. }
        bad_links:
          type: boolean
          description: The node takes no work, because most of its links are broken or very slow.
        models: { $ref: "#/components/schemas/Strings", description: NAME@VERSION of the built-in model; the names of the registered ones. }
        allow_job_code: { type: boolean, description: It runs bundles that clients upload. }
        cpu_class: { type: string }
        stores: { $ref: "#/components/schemas/Strings" }
        bundle_runtimes:
          $ref: "#/components/schemas/Strings"
          description: The origin, isolation and scheme of each kind of bundle that it runs.
        load: { type: number, description: The busy fraction of its slots; up to a minute old. }
        memory_bytes: { type: integer, description: The most that a worker can get. }
        model_faults:
          type: array
          description: Present while the node gets no work of these models.
          items:
            type: object
            required: [model, message, retry_at_ms]
            properties:
              model: { type: string }
              message: { type: string }
              retry_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        relayed_peers:
          $ref: "#/components/schemas/Strings"
          description: Present while the links to these nodes are broken or very slow.
    Parameter:
      type: [boolean, string, number, array]
      items: { type: number }
    ModelBundle:
      description: >
        As `parareal model bundle --json` prints it. Without it, a plug-in has the bundle of the
        job's predecessor, or else is the registered model of its name.
      type: object
      required: [sha256]
      additionalProperties: false
      properties:
        sha256: { $ref: "#/components/schemas/Sha256" }
        manifest_sha256:
          $ref: "#/components/schemas/Sha256"
          description: The blob that lists all others. Without it, the registered model must have `sha256`.
        run_id:
          type: string
          description: A run that has this bundle as a registered model. It lets a node without `allow_job_code` accept a version that has been replaced.
    TextsOrParameter:
      anyOf: [{ type: array, items: { type: string } }, { $ref: "#/components/schemas/Parameter" }]
    Job:
      description: The job file's keys. Enumerations are accepted in any letter case.
      type: object
      required: [slices]
      additionalProperties: false
      properties:
        name: { type: string, maxLength: 200 }
        steps: { type: integer, minimum: 1, maximum: 1000000000000 }
        duration: { type: string, examples: [10 years], description: "In model time. A job has either this key or steps, and a stored job has steps." }
        first_step: { type: integer, minimum: 0, maximum: 1000000000000, default: 0 }
        predecessor_run_id: { $ref: "#/components/schemas/RunId" }
        predecessor_slice:
          oneOf:
            - { type: integer, minimum: 0, maximum: 4095 }
            - { const: last }
          description: >
            A saved slice of the predecessor, whose output becomes the input `initial_state`, and
            whose end becomes `first_step`. A run's job has these two instead. `last` requires a
            predecessor that has ended. A slice that is not saved gets 409.
        predecessor_perturbation:
          type: object
          description: With awaits_predecessor, the noise that the start adds to the predecessor's final state.
          required: [amplitude]
          properties:
            amplitude:
              oneOf: [{ type: number }, { type: object, additionalProperties: { type: number } }]
            seed: { type: integer, minimum: 0, maximum: 4294967295, default: 0 }
            realization: { type: integer, minimum: 0, maximum: 4294967295, default: 0 }
        awaits_predecessor:
          type: boolean
          default: false
          description: >
            Queues the run until its predecessor is complete, whose final state then becomes the
            input `initial_state`. `first_step` must be the step at which the predecessor ends.
        inherited_error_bound:
          type: number
          minimum: 0
          description: >
            Of the initial state, in this job's norm. The cluster raises it to the predecessor's
            bound at `first_step`. A job file has no such key.
        initial_state_description:
          type: string
          description: >
            The `state_description` of the run that computed `initial_state`, or empty if it is
            unknown. A job with another clock, grid, mask or variables is refused. Not stored.
        min_client_format:
          type: integer
          minimum: 1
          maximum: 2
          description: Set in a run's job if a client that does not know it would misread the output. Not stored.
        optional_model_keys:
          type: array
          items: { type: string }
          description: The keys of `model`, such as `rate` or `inputs.target`, that the model need not read. A run's job lists the unread ones.
        inherits_output: { type: boolean, description: The client copied the predecessor's `output`. }
        data_set_ids:
          type: array
          description: The data sets that have every part of the job's series. Otherwise upload the parts.
          maxItems: 16
          items: { $ref: "#/components/schemas/RunId" }
        inherits_model_keys:
          type: boolean
          description: >
            Only with `awaits_predecessor`. The start adds the `model` keys and `slots_per_solve` of the predecessor's final job
            that this job lacks. Without it, they get their defaults then.
        inherits_edges: { type: boolean, description: The client kept the predecessor's open edges. }
        cpu_class:
          type: string
          maxLength: 64
          description: >
            Of every node that solves the job. Unless its bundle is cpu_independent, a plug-in gets
            the class with the most solve slots.
        model_bundle: { $ref: "#/components/schemas/ModelBundle" }
        slices: { type: integer, minimum: 1, maximum: 4096 }
        tolerance: { type: number, minimum: 0, default: 0.001 }
        schedule: { enum: [throughput, latency], default: throughput }
        priority: { $ref: "#/components/schemas/Priority", default: normal }
        deadline: { type: string, maxLength: 64, description: "A time stamp with a UTC offset, such as 2030-01-31T07:00:00+01:00." }
        owner: { type: string, maxLength: 200 }
        splitting: { type: boolean, default: true }
        max_gang_size: { type: integer, minimum: 1, maximum: 1000000 }
        slots_per_solve: { type: integer, minimum: 1, maximum: 1000000 }
        step_multiple: { type: integer, minimum: 1, description: Of the first step of each slice of a command model. }
        tolerances:
          type: object
          additionalProperties: { type: number, minimum: 1.0e-30, maximum: 1.0e+30 }
        retention_days: { type: number, minimum: 0.000001, maximum: 36500 }
        deliver_to: { type: string, maxLength: 512, description: "STORE or STORE/PREFIX; see docs/delivery.md." }
        keep_every_slices:
          type: integer
          minimum: 1
          description: Only every Nth end state and the last stay; see docs/jobs.md.
        create_timeout_s: { type: number, minimum: 0, maximum: 2592000, default: 600 }
        memory_gib: { type: number, minimum: 0, maximum: 1048576, description: The model's own memory in one solve. }
        solve_timeout_s: { type: number, minimum: 0.001, maximum: 2592000, default: 86400 }
        model:
          type: object
          description: >
            With an array of strings as `command`, it has the keys of docs/command-models.md, and
            `model_bundle` replaces `directory`.
          properties:
            name: { type: string, default: ocean-heat }
            command: { anyOf: [{ type: array, items: { type: [string, number] } }, { $ref: "#/components/schemas/Parameter" }] }
            state: { anyOf: [{ type: array, items: { type: [string, object] } }, { $ref: "#/components/schemas/Parameter" }] }
            outputs: { $ref: "#/components/schemas/TextsOrParameter" }
            logs: { $ref: "#/components/schemas/TextsOrParameter" }
            launch_dependent_variables: { $ref: "#/components/schemas/TextsOrParameter" }
            volatile_attributes: { $ref: "#/components/schemas/TextsOrParameter" }
            variables: { anyOf: [{ type: object }, { $ref: "#/components/schemas/Parameter" }] }
            environment: { anyOf: [{ type: object }, { $ref: "#/components/schemas/Parameter" }] }
            inputs:
              type: object
              description: At most 32 inputs, and 768 further parts NAME.partN of split inputs.
              maxProperties: 800
              additionalProperties:
                type: object
                description: An array with `sha256`, or a series with the two keys of its index.
                required: [shape]
                additionalProperties: false
                properties:
                  shape:
                    { type: array, minItems: 1, maxItems: 4, items: { type: integer, minimum: 1 } }
                  sha256: { $ref: "#/components/schemas/Sha256" }
                  index_sha256: { $ref: "#/components/schemas/Sha256" }
                  index_size_bytes: { type: integer }
          additionalProperties: { $ref: "#/components/schemas/Parameter" }
        scheme:
          type: object
          additionalProperties: { $ref: "#/components/schemas/Parameter" }
        output:
          type: [object, boolean]
          description: Time means and snapshots, or false for none; see output.md.
          additionalProperties: false
          properties:
            means: { type: [string, integer] }
            sampling: { type: [string, integer] }
            snapshots: { type: [string, integer] }
            precision: { enum: [float64, float32], default: float64 }
            compression: { type: boolean, default: false }
            region:
              type: object
              additionalProperties: { type: [number, array], items: { type: number } }
        cost:
          type: object
          additionalProperties: false
          properties:
            step_cost_us: { type: number, minimum: 0, maximum: 3600000000, default: 0 }
            mode: { enum: [spin, sleep], default: spin }
    ExpectedState:
      description: As `state` of a list. In any other state, the run stays unchanged, and the answer is 409.
      type: string
      minLength: 1
    ExpectedControlVersion:
      type: integer
      minimum: 0
      description: >
        The run's `control_version`, as just read. With it, a delayed or repeated request cannot undo
        a later change: it gets 409 unless the run has its values.
    HoldRequest:
      type: object
      additionalProperties: false
      properties:
        expected_control_version: { $ref: "#/components/schemas/ExpectedControlVersion" }
    Ensemble:
      type: object
      required: [ensemble_id, name, owner, submitted_at_ms, member_count, state, state_counts]
      properties:
        ensemble_id: { $ref: "#/components/schemas/RunId" }
        name: { type: string }
        owner: { type: string }
        submitted_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        member_count: { type: integer }
        state:
          enum: [unavailable, running, queued, failed, cancelled, incomplete, complete]
          description: The first of these that a member has; incomplete stands for a missing one.
        state_counts:
          description: The members by state. One that is deleted or not submitted is `missing`.
          type: object
          additionalProperties: { type: integer }
        members:
          description: In member order, the latest of each member's run and its retries.
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/Run"
              - $ref: "#/components/schemas/UnavailableRun"
    EnsembleMember:
      description: A run's position in an ensemble. It is not part of the job.
      type: object
      required: [ensemble_id, member_index, member_count]
      additionalProperties: false
      properties:
        ensemble_id: { $ref: "#/components/schemas/RunId", description: Chosen by the client, for all members. }
        name: { type: string, maxLength: 200, description: Of the ensemble. }
        member_index: { type: integer, minimum: 0 }
        member_count: { type: integer, minimum: 1, maximum: 1000000 }
        settings: { type: object, description: "What distinguishes the member, in at most 16 KiB." }
    Run:
      type: object
      required:
        [run_id, name, owner, priority, state, submitted_at_ms, slice_count, step_count, tolerance,
         problem_sha256, record_holders, accepted_count, error_bound, work_ratio, degraded_slice_count]
      properties:
        run_id: { $ref: "#/components/schemas/RunId" }
        name: { type: string }
        owner: { type: string }
        priority: { $ref: "#/components/schemas/Priority" }
        state: { $ref: "#/components/schemas/RunState" }
        error: { $ref: "#/components/schemas/Error", description: If the run failed; cli.md lists the codes. }
        submitted_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        deadline: { type: string, description: "The run's deadline, as a time stamp in UTC." }
        deadline_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        retention_days: { type: number, description: Absent if the run is kept until it is deleted. }
        held: { const: true, description: Present while the run is held. Its state is then queued. }
        control_version: { type: integer, description: "The number of its updates, holds and releases." }
        ensemble: { $ref: "#/components/schemas/EnsembleMember" }
        retried_run_id: { $ref: "#/components/schemas/RunId", description: Of a retry. }
        retry_count: { type: integer, description: "1 for a run's retry, 2 for the retry of that." }
        reused_slice_count: { type: integer, description: The slices that a retry takes over. Absent if 0. }
        continuations:
          description: In the answer to a retry, the continuations that it has requeued.
          type: array
          items: { $ref: "#/components/schemas/Run" }
        deadline_accepted: { type: boolean, description: False if the deadline was infeasible when it was set. }
        slack_s: { type: number, description: "From the expected or, once complete, the actual finish until the deadline." }
        meets_deadline: { type: boolean, description: Whether slack_s is at least 0. }
        last_saved_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        finished_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        expected_finish_at_ms:
          $ref: "#/components/schemas/UnixTimeMs"
          description: >
            While the run is running or queued, once it has timed a solve. Before that, a listing
            or a request with activity=1 samples its solvers.
        predecessor_name: { type: string, description: Of the run that a queued run waits for. Not in a list. }
        gang_count: { type: integer, description: "An active run's gangs: one for its chain, and one per segment." }
        gang_size: { type: integer, description: The slots in all of them. }
        gang_wasted_slot_s:
          type: number
          description: The time for which an active run's gangs have held slots without computing.
        gang_waste_ratio:
          type: number
          description: The same, relative to the serial time of their slices, as work_ratio is.
        slice_count: { type: integer }
        step_count: { type: integer }
        tolerance: { type: number }
        problem_sha256:
          $ref: "#/components/schemas/Sha256"
          description: Runs with equal digests have bitwise-equal results.
        bundle_sha256: { $ref: "#/components/schemas/Sha256", description: Of a plug-in. }
        cpu_class: { type: string, description: Absent if any node may solve the run. }
        isolation: { enum: [namespace, none], description: With which the nodes run that bundle. }
        awaits_cpu_class:
          const: true
          description: Present until the run gets its `cpu_class`, which changes `problem_sha256`.
        keep_every_slices: { type: integer, description: Present if the job's value is above 1. }
        thinned: { type: boolean, description: "With `keep_every_slices`: whether all slices are thinned." }
        thinned_slice_count: { type: integer, description: "With `keep_every_slices`: the first slices, whose omitted states are released." }
        awaits_model: { const: true, description: Present while it waits for `parareal model attach`. }
        record_holders: { $ref: "#/components/schemas/Strings" }
        retired_holder_count:
          type: integer
          description: >
            The holders on replaced disks or removed nodes that the record has yet to replace.
            `record_holders` omits them. Absent if 0.
        missing_holder_count:
          { type: integer, description: "The holders that the record has yet to add, as after a recovery. Absent if 0." }
        accepted_count: { type: integer, description: The slices saved with all to their left. }
        error_bound:
          type: number
          description: >
            The largest bound of those slices with any inherited error. The largest finite double
            means that no bound is known.
        own_error_bound: { type: number, description: Without it. Present if the run inherits one. }
        bounds_disproved_by:
          type: string
          description: >
            The code of a failure, of this run or of one that it retries or continues, that disproves its bounds. Each disproved
            `error_bound` is then the largest float64, and a slice's `own_error_bound` is that of its certificate.
        scheme: { $ref: "#/components/schemas/Scheme" }
        work_ratio: { type: number, description: Their solver work divided by the serial work. }
        degraded_slice_count:
          { type: integer, description: Those of which a blob is on live nodes of fewer than two failure domains. }
        degraded_input_count:
          { type: integer, description: The inputs on live nodes of fewer than two failure domains. Absent if 0. }
        predecessor_run_id: { $ref: "#/components/schemas/RunId" }
        awaits_predecessor: { const: true, description: The run's problem is provisional until that run is complete. }
        queue_position: { type: integer, description: "Of a queued run, from 1. Absent just after its submission." }
        delivery: { $ref: "#/components/schemas/Delivery" }
        stall_cause: { type: string, description: Present while a running run is stalled. }
        recomputing_slice_count:
          type: integer
          description: The last saved slices that are lost, and whose recomputation the run awaits. Absent if 0.
        node_reference_count:
          { type: integer, description: The copies and records that the node in `node` holds. }
        warnings: { $ref: "#/components/schemas/Strings" }
        job: { $ref: "#/components/schemas/Job", description: With the defaults in effect. }
        model_version: { type: string, description: Of the fine solver. }
        problem:
          description: In hexadecimal, the `Problem` of `scheme.proto` whose digest is `problem_sha256`.
          type: string
        lipschitz_bounds:
          description: The certificate's L of each slice, null if infinite; empty without bounds.
          type: array
          items: { type: [number, "null"] }
        rounding_bounds:
          description: The certificate's r of each slice, likewise.
          type: array
          items: { type: [number, "null"] }
        state_size_bytes: { type: integer }
        state_shape:
          { type: array, items: { type: integer }, description: "The last index varies fastest. Empty for a command model, whose states are tar archives of any size." }
        state_units: { type: string }
        overrides_sha256: { $ref: "#/components/schemas/Sha256", description: As submitted. }
        given_keys:
          type: string
          description: Opaque. While a plug-in's run awaits its predecessor, it tells the submitted keys from the provisional defaults in `job`.
        input_report: { type: array, items: { type: string }, description: As submitted. }
        has_other_initial_state:
          { const: true, description: "Present if a continuation is not known to start from its predecessor's final state." }
        state_description:
          description: In hexadecimal, the `StateDescription` of `scheme.proto`, if the run stores one.
          type: string
        model_description:
          description: In hexadecimal, the `ModelDescription` of `scheme.proto`, if the run stores one.
          type: string
        explicit_sampling: { type: boolean, description: The submitted job had `output.sampling`. }
        state_variables:
          description: In the state's order. Empty for one variable without an entry in `tolerances`.
          type: array
          items:
            type: object
            required: [name, units, shape, scale]
            properties:
              name: { type: string }
              units: { type: string }
              shape: { type: array, items: { type: integer } }
              scale: { type: number, description: Converts an error bound to this variable's units. }
        error_budgets:
          description: The largest error bound with which each slice may accept; empty if all are 0.
          type: array
          items: { type: number }
        activity: { type: array, items: { $ref: "#/components/schemas/SliceActivity" } }
    Scheme:
      description: How the run finds its slices' start states. It depends on the job alone.
      type: object
      required: [method, solvers, reason]
      properties:
        method: { enum: [sequential, single-sweep, multilevel, windowed, reduced-chain, textbook, secant] }
        segment_count: { type: integer, description: The time intervals that are solved concurrently. }
        solvers:
          description: The names of the solvers with which the run starts.
          type: object
          required: [fine]
          properties:
            chain: { type: string }
            relaxation: { type: string }
            middle: { type: string }
            fine: { type: string }
        reason: { type: string }
        predicted_work_ratio: { type: number }
        predicted_chain_ratio:
          { type: number, description: The work that runs in sequence divided by the serial work. }
        predicted_parallel_work_ratio:
          { type: number, description: "That of Parareal, also if the method is sequential." }
        coarse_time_factor:
          type: number
          description: The CPU time of coarse work over that of as much fine work, as the model declares it.
    UnavailableRun:
      description: A run of whose record holders no majority answered.
      type: object
      required: [run_id, state]
      properties:
        run_id: { $ref: "#/components/schemas/RunId" }
        name: { type: string }
        owner: { type: string }
        state: { const: unavailable }
    SliceActivity:
      description: What an unsaved slice is doing.
      type: object
      required: [slice_index, node, phase, consumed_input_count, fine_solve_count]
      properties:
        slice_index: { type: integer }
        node: { type: string }
        phase:
          enum: [waiting_for_predecessor, fetching, queued, correcting, solving, saving, unreachable]
        consumed_input_count: { type: integer, description: "The sweeps that have reached it, or the extensions of a single sweep." }
        fine_solve_count: { type: integer }
        gang_size: { type: integer, description: The slots that solve it together. Absent without a gang. }
        blocking_run_id: { type: string, description: "Of a queued slice: the run that holds its node's slots." }
    Delivery:
      type: object
      required: [deliver_to, state, slice_count, size_bytes]
      additionalProperties: false
      properties:
        deliver_to: { type: string }
        state:
          enum: [pending, retrying, delivered]
          description: "`delivered` is final: the run has ended, and the store has confirmed all of its saved slices."
        slice_count: { type: integer, description: The slices that readers of the store see. }
        size_bytes: { type: integer }
        url: { type: string, description: "The path or s3:// URL of the Zarr data set, once that has a slice." }
        node: { type: string, description: The node that delivers the run. }
        error: { type: string, description: Present while retrying. }
        delivered_at_ms: { type: integer }
    SliceList:
      type: object
      required: [state, accepted_count, slice_count, slices]
      properties:
        state: { $ref: "#/components/schemas/RunState" }
        error: { $ref: "#/components/schemas/Error" }
        accepted_count: { type: integer }
        slice_count: { type: integer }
        slices: { type: array, items: { $ref: "#/components/schemas/Slice" } }
    Slice:
      type: object
      required:
        [slice_index, sha256, size_bytes, start_sha256, predecessor_sha256, jump, error_bound, work,
         fine_solve_count, saved_at_ms, holders, holder_urls, start_holders, start_holder_urls]
      properties:
        slice_index: { type: integer }
        sha256: { $ref: "#/components/schemas/Sha256", description: Of the end state. }
        size_bytes: { type: integer }
        start_sha256: { $ref: "#/components/schemas/Sha256" }
        predecessor_sha256:
          $ref: "#/components/schemas/Sha256"
          description: Of the previous slice's end state, or of the initial state.
        jump: { type: number, description: The max-norm distance between those two states. }
        error_bound: { type: number, description: With any inherited error. }
        own_error_bound: { type: number, description: Without it. Present if the run inherits one. }
        work: { type: number, description: In fine steps. }
        fine_solve_count: { type: integer }
        saved_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        holders: { $ref: "#/components/schemas/Strings", description: Nodes with the end state. }
        holder_urls: { $ref: "#/components/schemas/Strings", description: Of the live ones. }
        released: { const: true, description: Present once thinning has released the end state. }
        start_released: { const: true, description: Likewise for the start state. }
        start_holders: { $ref: "#/components/schemas/Strings" }
        start_holder_urls: { $ref: "#/components/schemas/Strings" }
        diagnostics_sha256: { type: string, description: "The blob with the slice's sums and snapshots, or a tar archive of a command model's outputs. Absent without any." }
        diagnostics_size_bytes: { type: integer }
        diagnostics_holders: { $ref: "#/components/schemas/Strings" }
        diagnostics_holder_urls: { $ref: "#/components/schemas/Strings" }
    Plan:
      type: object
      required: [jobs, storage_bytes, free_disk_bytes, solve_slots, active_run_count]
      properties:
        jobs: { type: array, items: { $ref: "#/components/schemas/PlannedJob" } }
        duration_s: { type: number, description: Until the last of these jobs ends. }
        expected_finish_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        storage_bytes: { type: integer, description: "That of the jobs, and the copies of their inputs and bundles." }
        storage_node_count: { type: integer }
        storage_bytes_per_s: { type: number, description: What the storage nodes receive together. }
        storage_transfer_s: { type: number, description: The time in which they receive these jobs' saved states. }
        free_disk_bytes: { type: integer, description: Of the storage nodes. }
        demand_slots: { type: integer, description: What the active runs and these jobs can use. }
        min_duration_s: { type: number, description: "Until all of them end, with those slots." }
        required_slots: { type: integer, description: The fewest with which all of them end by deadline_at_ms. }
        solve_slots: { type: integer }
        active_run_count: { type: integer }
    PlannedJob:
      type: object
      required: [name, problem_sha256, scheme, work_ratio, storage_bytes, warnings]
      properties:
        name: { type: string }
        problem_sha256: { $ref: "#/components/schemas/Sha256" }
        scheme: { $ref: "#/components/schemas/Scheme" }
        work_ratio: { type: number }
        storage_bytes: { type: integer }
        delivered_bytes: { type: integer, description: "Its records in the store of deliver_to, before compression." }
        kept_bytes: { type: integer, description: "All copies of its states and means, once it is complete and thinned." }
        bundle_bytes: { type: integer, description: One copy of its bundle. }
        details: { type: object, description: "With `job=1`, the fields that it adds to a run's status." }
        result_bytes: { type: integer, description: One copy of every slice's end state. }
        deadline_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        slack_s: { type: number, description: From the expected finish until the job's deadline. }
        meets_deadline: { type: boolean }
        serial_duration_s: { type: number }
        idle_duration_s: { type: number, description: If it had the cluster to itself. }
        duration_s: { type: number }
        expected_finish_at_ms: { $ref: "#/components/schemas/UnixTimeMs" }
        warnings: { $ref: "#/components/schemas/Strings" }
    Trace:
      type: object
      required: [traceEvents]
      properties:
        traceEvents:
          type: array
          items:
            description: >
              One "M" event names the node. Each "X" event is a period in which a task occupied the
              solve slot `tid`; `ts` is Unix time in microseconds.
            type: object
            required: [name, ph, pid, args]
            properties:
              name: { type: string }
              cat: { type: string }
              ph: { enum: [M, X] }
              pid: { type: integer }
              tid: { type: integer }
              ts: { type: integer }
              dur: { type: integer }
              args:
                type: object
                properties:
                  name: { type: string }
                  run_id: { $ref: "#/components/schemas/RunId" }
                  slice_index: { type: integer }
                  kind: { type: string }
                  solver_index: { type: integer }
                  is_chain: { type: boolean }
                  role:
                    enum: [task, member, collector]
                    description: >
                      A member is one tile of a gang's solve. A collector is that whole solve, with
                      its work and digests. It holds no solve slot, so its track number is negative.
                  outcome: { enum: [finished, suspended, cancelled, failed] }
                  work: { type: number }
                  inputs: { $ref: "#/components/schemas/Strings", description: Digest prefixes. }
                  outputs: { $ref: "#/components/schemas/Strings" }
