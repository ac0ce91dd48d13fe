# It needs the Secret `rankscan-key`, the ReadWriteMany volume claim `night`, and an image that has the rankscan command.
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
  backoffLimit: 32
  template:
    spec:
      subdomain: replay
      restartPolicy: Never
      terminationGracePeriodSeconds: 30
      securityContext: {runAsUser: 1000, fsGroup: 1000}
      containers:
        - name: replay
          image: rankscan:0.3.0
          command: [rankscan, replay]
          args:
            - --ranks=4096
            - --nodes=64
            - --node-rank=$(JOB_COMPLETION_INDEX)
            - --rendezvous=replay-0.replay:7000,replay-1.replay:7000,replay-2.replay:7000
            - --key-file=/key/job.key
            - --trades=/night/trades.bin
            - --output=/night/output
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
