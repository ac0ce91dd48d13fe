# It needs Kubernetes 1.31 or later.
# It also needs the Secret `rankscan-key`, the ReadWriteMany volume claim `night`, and an image that has the programs
# rankscan and rankscan-parquet.
apiVersion: v1
kind: Service
metadata:
  name: replay
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: replay
---
apiVersion: batch/v1
kind: Job
metadata:
  name: replay
spec:
  completionMode: Indexed
  completions: 64
  parallelism: 64
  # Status 0 of any pod means that the replay is complete. An index whose ranks were taken over may never reach it.
  successPolicy:
    rules:
      - succeededCount: 1
  # Each pod counts, so this allows five failures of the whole replay.
  backoffLimit: 320
  # Without it, each exit of any pod doubles the delay of all replacements, even an ignored exit. It is no lower than
  # backoffLimit, because one failed index could fail a Job whose other pods have succeeded.
  backoffLimitPerIndex: 320
  podFailurePolicy:
    rules:
      # An eviction, a drain or a stop is no failure. One eviction can stop all pods.
      - action: Ignore
        onPodConditions:
          - type: DisruptionTarget
      - action: Ignore
        onExitCodes: {operator: In, values: [143]}
      # A usage error.
      - action: FailJob
        onExitCodes: {operator: In, values: [2]}
  template:
    spec:
      subdomain: replay
      restartPolicy: Never
      terminationGracePeriodSeconds: 30
      # By default each pod's start would change the modes of all files on the volume, the state files included.
      securityContext: {runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: replay
          image: rankscan:0.4.0
          command: [rankscan, replay]
          args:
            - --ranks=128
            - --nodes=64
            - --node-rank=$(JOB_COMPLETION_INDEX)
            - --rendezvous=replay-0.replay:7000,replay-1.replay:7000,replay-2.replay:7000
            - --key-file=/key/job.key
            - --trades-from=/night/trades.list
            - --output=/night/output
            - --closing=/night/closing.csv
            - --export=/night/export
            - --resume
            - --log-format=json
          env:
            # A replaced pod finds its predecessor's membership state there.
            - {name: XDG_STATE_HOME, value: /night/state}
          resources:
            requests: {cpu: "2", memory: 2Gi}
          volumeMounts:
            - {name: key, mountPath: /key, readOnly: true}
            - {name: night, mountPath: /night}
      volumes:
        - name: key
          secret: {secretName: rankscan-key, defaultMode: 0440}
        - name: night
          persistentVolumeClaim: {claimName: night}
